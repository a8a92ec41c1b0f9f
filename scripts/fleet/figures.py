"""Percentiles and counts, as the report prints them."""

from collections import Counter
from collections.abc import Iterable
from statistics import median

# Of the load's histograms.
BUCKETS_A_DOUBLING = 8


def percentile(services: list[dict], share: float, began: float, ended: float) -> float:
    """In ms, of the answers that came in the whole seconds from `began`'s until before `ended`'s."""
    buckets: Counter[int] = Counter()
    for second in (it for service in services for it in service["timeline"]):
        if int(began) <= second["unix_second"] < int(ended):
            for bucket, count in second["histogram"].items():
                buckets[int(bucket)] += count
    rank = buckets.total() * share / 100
    for bucket, count in sorted(buckets.items()):
        if rank <= count:
            return 2 ** ((bucket + rank / count) / BUCKETS_A_DOUBLING) / 1000
        rank -= count
    return float("inf")


def nine_in_ten(values: Iterable[float]) -> float:
    ranked = sorted(values)
    return ranked[(len(ranked) * 9 - 1) // 10]


def spread(values: Iterable[float]) -> str:
    ranked = sorted(values)
    middle = f"median {median(ranked):.1f}, nine in ten {nine_in_ten(ranked):.1f}"
    return f"least {ranked[0]:.1f}, {middle}, most {ranked[-1]:.1f}"


def kinds(events: list[dict]) -> dict[str, int]:
    return dict(Counter(it["kind"] for it in events))
