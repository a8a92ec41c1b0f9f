"""What the machines' records show together."""

import gzip
import json
from collections import Counter, defaultdict
from statistics import median

from stalls import describe_stalls

# Of the load's histograms.
BUCKETS_A_DOUBLING = 8
# A bystander's p99 is taken over at least this many seconds, however quick the rebuild.
SHORTEST_SPAN = 20


def report(logs):
    """Print the figures of every run."""
    runs = defaultdict(list)
    for file in sorted((it for folder in logs for it in folder.glob("*.run.gz"))):
        runs[file.name.removesuffix(".run.gz")].append(json.loads(gzip.decompress(file.read_bytes())))
    if links := [json.loads(it.read_text()) / 1e6 for folder in logs for it in folder.glob("link.json")]:
        print(f"links, MB/s: {spread(links)}")
    for start in (json.loads(it.read_text()) for folder in logs for it in folder.glob("start.json")):
        print(f"the start took {start['seconds']:.0f} s; events: {kinds(start['events'])}")
    for name, records in sorted(runs.items(), key=lambda run: run[1][0]["usage"][0]["time"]):
        print(f"\n{name}, at {records[0]['rate']} a second each")
        describe(records)


def describe(records):
    loads = [it["load"] for it in records if "load" in it]
    services = [service for load in loads for service in load["services"]]
    lost = {it["machine"]["name"]: it["lost"] for it in records if "lost" in it}
    operator = next((it for it in records if "events" in it), None)
    began = max(it["timeline"][0]["unix_second"] for it in services)
    ended = min(lost.values(), default=min(it["timeline"][-1]["unix_second"] for it in services))

    counts = ", ".join(f"{sum(it[key] for it in loads)} {key}" for key in ("checked", "wrong_answers", "resets", "unanswered"))
    print(f"  {len(services)} services: {counts}")
    print(f"  longest stall, ms: {spread(it['longest_stall_ms'] for it in services)}")
    for share in 50, 99:
        print(f"  p{share} with no fault, ms: {spread(percentile(it, share, 0, ended) for it in services)}")
    steps = range(began, min(it["timeline"][-1]["unix_second"] for it in services) - 4, 5)
    medians = (median(percentile(it, 99, at, at + 5) for it in services) for at in steps)
    print(f"  the median service's p99 in each 5 s: {' '.join(f'{it:.0f}' for it in medians)}")
    print(f"  the load's own lag at p99, ms: {spread(it['send_lag']['p99_ms'] for it in loads)}")
    describe_usage("servers", [it for it in records if "load" not in it], began, ended)
    describe_usage("clients", [it for it in records if "load" in it], began, ended)
    if operator:
        print(f"  events: {kinds(operator['events'])}")
        describe_stalls(records, operator)
    if lost:
        protected = describe_loss(services, operator, lost)
        survivors = [it for it in records if "load" not in it and "lost" not in it]
        describe_usage("survivors", survivors, ended, protected)


def describe_loss(services, operator, lost):
    """Returns when all had three copies again."""
    struck, now, before, protected = min(lost.values()), {}, None, None
    for look in operator["status"]:
        if look["time"] > struck:
            before = before or dict(now)
        now |= {it["name"]: it for it in look["services"]}
        if before and not protected and all(has_three_copies(it, lost) for it in now.values()):
            protected, after = look["time"], dict(now)
    print(f"  lost within {max(lost.values()) - struck:.1f} s: {', '.join(lost)}")
    outcome = "all had three copies"
    if not protected:
        protected, after = operator["status"][-1]["time"], now
        outcome = f"{[it['name'] for it in now.values() if not has_three_copies(it, lost)]} STILL LACKED A COPY"

    received, waits = Counter(), []
    for name, service in after.items():
        for node in set(service["members"]) - set(before[name]["members"]):
            received[node] += service["memory"] / 1e9
        times = [it["time"] / 1000 - struck for it in operator["events"] if (it["kind"], it["subject"]) == ("protected", name)]
        waits += [it for it in times if it > 0][:1] if lost.keys() & before[name]["members"] else []
    moves = [it["time"] / 1000 - struck for it in operator["events"] if it["kind"] == "moving"]
    first_move = min((it for it in moves if it > 0), default=0)
    print(f"  {outcome} after {protected - struck:.0f} s; the first move came after {first_move:.0f} s")
    print(f"  until each had, s: {spread(waits or [0])}")
    print(f"  {sum(received.values()):.1f} GB copied, of which one node got {max(received.values(), default=0):.1f}")
    needless = [it for it in operator["events"] if it["kind"] == "failover" and before[it["subject"]]["primary"] not in lost]
    print(f"  failovers of services that kept their primary's machine: {[it['subject'] for it in needless]}")

    groups = defaultdict(list)
    by_address = {it["address"]: it for it in before.values()}
    for service in services:
        status = by_address[service["target"].split("/")[-1].split(":")[0]]
        has_lost = "a backup" if lost.keys() & status["members"] else "nothing"
        groups["the primary" if status["primary"] in lost else has_lost].append(service)
    until = max(protected, struck + SHORTEST_SPAN)
    for what, group in sorted(groups.items()):
        pairs = [(percentile(it, 99, 0, struck), percentile(it, 99, struck, until)) for it in group]
        print(f"  {len(group)} lost {what}. Longest stall, ms: {spread(it['longest_stall_ms'] for it in group)}")
        print(f"    p99 until all had three copies, ms: {spread(meanwhile for _, meanwhile in pairs)}")
        print(f"    {sum(meanwhile <= 2 * calm for calm, meanwhile in pairs)} stayed within twice their p99")
    return protected


def has_three_copies(service, lost):
    return service["state"] == "protected" and not lost.keys() & {service["primary"], *service["backups"]}


def describe_usage(who, records, began, ended):
    rates = defaultdict(list)
    for record in records:
        readings = [it for it in record["usage"] if began <= it["time"] <= ended]
        if len(readings) < 2:
            continue
        first, last = readings[0], readings[-1]
        seconds = last["time"] - first["time"]
        rates["cores"].append(record["cores"] - (last["idle"] - first["idle"]) / seconds)
        rates["stolen"].append((last["stolen"] - first["stolen"]) / seconds)
        rates["disk, MB/s"].append((last["written"] - first["written"]) / seconds / 1e6)
        rates["memory, GB"].append(last["memory"] / 1e9)
        for kind, used in last["seconds"].items():
            rates[kind].append((used - first["seconds"].get(kind, 0)) / seconds)
    if cores := rates.pop("cores", None):
        means = "; ".join(f"{kind} {sum(values) / len(cores):.2f}" for kind, values in rates.items())
        print(f"  cores of {who}: {spread(cores)}\n    means: {means}")


def percentile(service, share, began, ended):
    """In ms, of the answers that came in the whole seconds from `began`'s until before `ended`'s."""
    buckets = Counter()
    for second in service["timeline"]:
        if int(began) <= second["unix_second"] < int(ended):
            buckets.update({int(bucket): count for bucket, count in second["histogram"].items()})
    rank = buckets.total() * share / 100
    for bucket, count in sorted(buckets.items()):
        if rank <= count:
            return 2 ** ((bucket + rank / count) / BUCKETS_A_DOUBLING) / 1000
        rank -= count
    return float("inf")


def spread(values):
    values = sorted(values)
    return f"least {values[0]:.1f}, median {median(values):.1f}, nine in ten {values[len(values) * 9 // 10]:.1f}, most {values[-1]:.1f}"


def kinds(events):
    return dict(Counter(it["kind"] for it in events))
