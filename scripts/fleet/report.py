"""What the machines' records show together."""

import gzip
import json
from collections import Counter, defaultdict
from statistics import median

from figures import kinds, percentile, spread
from stalls import describe_stalls
from time_spent import Hardware, describe_phase, describe_requests, describe_start, describe_usage

# A bystander's p99 is taken over at least this many seconds, however quick the rebuild.
SHORTEST_SPAN = 20
VIOLATIONS_SHOWN = 5


def report(logs):
    """Print the figures of every run, and where their time went."""
    runs, hardware = defaultdict(list), Hardware(logs)
    for file in sorted((it for folder in logs for it in folder.glob("*.run.gz"))):
        record = json.loads(gzip.decompress(file.read_bytes()))
        record["usage"] = hardware.usage.get(record["machine"]["name"], [])
        runs[file.name.removesuffix(".run.gz")].append(record)
    hardware.describe()
    for file in (it for folder in logs for it in folder.glob("start.json")):
        describe_start(hardware, json.loads(file.read_text()))
    for name, records in sorted(runs.items(), key=lambda run: run[1][0]["began"]):
        print(f"\n{name}, at {records[0]['rate']}")
        if any("load" in it for it in records):
            describe(hardware, records)
        else:
            print("  NO LOAD RAN")


def describe(hardware, records):
    loads = [it["load"] for it in records if "load" in it]
    services = [service for load in loads for service in load["services"]]
    lost = {node: it["lost"] for it in records if "lost" in it for node in it["machine"]["nodes"]}
    operator = next((it for it in records if "events" in it), {})
    began = max(it["timeline"][0]["unix_second"] for it in services if it["timeline"])
    last = min(max(it["timeline"][-1]["unix_second"] for it in load["services"] if it["timeline"]) for load in loads)
    faults = [*lost.values(), *(it["back"] for it in records if "back" in it), operator.get("drain", {}).get("began", last)]
    ended = min(faults)

    keys = "checked", "wrong_answers", "resets", "unanswered", "given_up"
    print(f"  {len(services)} services: " + ", ".join(f"{sum(it[key] for it in loads)} {key}" for key in keys))
    firsts = {(it["target"], one["kind"]): (it["target"], one) for it in services for one in it["violations"][::-1]}
    for violation in sorted(firsts.values(), key=lambda it: it[1]["kind"] == "long_stall")[:VIOLATIONS_SHOWN]:
        print(f"  VIOLATION: {violation}")
    print(f"  longest stall, ms: {spread(it['longest_stall_ms'] for it in services)}")
    print(f"  longest wait, ms: {spread(it['longest_wait_ms'] for it in services)}")
    describe_requests(hardware, records, began, ended)
    medians = (median(percentile([it], 99, at, at + 5) for it in services) for at in range(began, last - 4, 5))
    print(f"  the median service's p99 in each 5 s: {' '.join(f'{it:.0f}' for it in medians)}")
    print(f"  the load's own lag at p99, ms: {spread(it['send_lag']['p99_ms'] for it in loads)}")
    for who in "servers", "controls", "clients":
        describe_usage(who, hardware.machines(who), began, ended)
    if operator:
        print(f"  events: {kinds(operator['events'])}")
        calm = [it for it in operator["events"] if began <= it["time"] / 1000 < ended]
        print(f"    of those, in {ended - began:.0f} s with no fault: {kinds(calm)}")
        describe_stalls(records, operator)
    if drain := operator.get("drain"):
        outcome = f"took {drain['ended'] - drain['began']:.0f} s" if "ended" in drain else "FAILED"
        print(f"  the drain of {len(drain['nodes'])} nodes {outcome}")
    for record in (it for it in records if "back" in it):
        since = [it for it in record["usage"] if record["back"] <= it["time"] <= last]
        print(f"  {record['machine']['name']} came back, and was sent {(since[-1]['received'] - since[0]['received']) / 1e9:.2f} GB")
    if lost:
        describe_loss(hardware, services, operator, lost)


def describe_loss(hardware, services, operator, lost):
    struck, now, before, protected, hit, whole = min(lost.values()), {}, None, None, [], {}
    for look in operator["status"]:
        if look["time"] > struck:
            before = before or dict(now)
        now |= {it["name"]: it for it in look["services"]}
        if before and not protected:
            hit = [name for name, it in before.items() if lost.keys() & it["members"]]
            whole |= {name: look["time"] - struck for name in hit if name not in whole and has_three_copies(now[name], lost)}
            if len(whole) == len(hit):
                protected, after = look["time"], dict(now)
    print(f"  lost within {max(lost.values()) - struck:.1f} s: {', '.join(lost) if len(lost) < 10 else f'{len(lost)} nodes'}")
    outcome = "all had three copies"
    if not protected:
        protected, after = operator["status"][-1]["time"], now
        outcome = f"{[it['name'] for it in now.values() if not has_three_copies(it, lost)][:20]} STILL LACKED A COPY"

    received, repairs = Counter(), {}
    for name, seconds in whole.items():
        newcomers = set(after[name]["members"]) - set(before[name]["members"])
        received.update({hardware.host_of(node): before[name]["memory"] for node in newcomers})
        repairs[name] = {"done": seconds, "bytes": before[name]["memory"], "nodes": sorted(newcomers)}
    moves = (look for look in operator["status"] if any(lost.keys() & it["leaving"] for it in look["services"]))
    first_move = next(moves, operator["status"][-1])["time"] - struck
    print(f"  {outcome} after {protected - struck:.0f} s; the first move came after {first_move:.0f} s")
    most = max(received.values(), default=0)
    print(f"  {received.total() / 1e9:.1f} GB copied")
    limit = f"{most / hardware.budget:.1f} s: the busiest receiver's {most / 1e9:.2f} GB at its budget"
    describe_phase(hardware, f"the repair of {len(whole)} of {len(hit)}", struck, repairs, limit)
    needless = [it for it in operator["events"] if it["kind"] == "failover" and it["detail"].split()[1] not in lost]
    print(f"  {len(needless)} failovers from machines that lived: {[it['subject'] for it in needless][:20]}")

    groups = defaultdict(list)
    by_address = {it["address"]: it for it in before.values()}
    for service in services:
        status = by_address[service["target"].split("/")[-1].split(":")[0]]
        has_lost = "a backup" if lost.keys() & status["members"] else "nothing"
        groups["the primary" if status["primary"] in lost else has_lost].append(service)
    until = max(protected, struck + SHORTEST_SPAN)
    for what, group in sorted(groups.items()):
        pairs = [(percentile([it], 99, 0, struck), percentile([it], 99, struck, until)) for it in group]
        print(f"  {len(group)} lost {what}. Longest wait, ms: {spread(it['longest_wait_ms'] for it in group)}")
        print(f"    p99 until all had three copies, ms: {spread(meanwhile for _, meanwhile in pairs)}")
        print(f"    {sum(meanwhile <= 2 * calm for calm, meanwhile in pairs)} stayed within twice their p99")


def has_three_copies(service, lost):
    return service["state"] == "protected" and not lost.keys() & {service["primary"], *service["backups"]}
