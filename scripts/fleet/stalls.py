"""What else was going on during a run's longest stalls."""

from collections import defaultdict

LONG_MS = 1000
MOST_SHOWN = 6


def describe_stalls(records: list[dict], operator: dict) -> None:
    machines = {it["machine"]["name"]: it for it in records}
    hosts = machines | {node: it for it in records for node in it["machine"].get("nodes", [])}
    began = operator["began"]
    stalls = [
        (max(service["stalls"], key=lambda it: it["length_ms"]), service, name)
        for name, record in machines.items()
        for service in record.get("load", {}).get("services", [])
        if service["longest_stall_ms"] >= LONG_MS and service["stalls"]
    ]
    if stalls:
        print(f"  {len(stalls)} stalled for {LONG_MS} ms or more, with clients on {sorted({it[2] for it in stalls})}")
    for stall, service, client in sorted(stalls, key=lambda it: -it[0]["length_ms"])[:MOST_SHOWN]:
        start, seconds = stall["start_unix_ms"] / 1000, stall["length_ms"] / 1000
        status = status_at(operator, service["target"], start)
        print(f"  {status['name']} for {seconds:.1f} s, from second {start - began:.1f}")
        for name in client, status["primary"], *status["backups"]:
            if name in hosts:
                print(f"    {name}: {condition(hosts[name], start, start + seconds)}")


def status_at(operator: dict, target: str, instant: float) -> dict:
    looks = [(look["time"], it) for look in operator["status"] for it in look["services"]]
    own = [(time, it) for time, it in looks if f"/{it['address']}:" in target]
    return next((it for time, it in reversed(own) if time <= instant), own[0][1])


def condition(record: dict, start: float, end: float) -> str:
    if record.get("lost", end) < end or not record["usage"]:
        return "lost"
    first = next((it for it in reversed(record["usage"]) if it["time"] <= start), record["usage"][0])
    last = next((it for it in record["usage"] if it["time"] >= end), record["usage"][-1])
    if last is first:
        return "not watched then"
    idle, stolen = ((last[key] - first[key]) / (last["time"] - first["time"]) for key in ("idle", "stolen"))
    away: dict[int, float] = defaultdict(float)
    for pause in record["pauses"]:
        away[pause["core"]] += max(min(pause["at"] + pause["for"], end) - max(pause["at"], start), 0)
    counts = ", ".join(f"{count - first['packets'].get(kind, 0)} {kind}" for kind, count in last["packets"].items())
    longest = max(away.values(), default=0)
    return f"{idle:.1f} cores idle, {stolen:.1f} withheld, one away for {longest:.2f} s in all; packets: {counts}"
