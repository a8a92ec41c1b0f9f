"""Where the time of each phase went, beside the least that the hardware needs, and why the last were last."""

import json
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

from figures import kinds, nine_in_ten, percentile, spread

LAST_SHOWN = 3
# `why` covers this many seconds before it is asked.
WHY_SPAN = 10
ROLES = {"servers": "n", "controls": "c", "clients": "g"}


class Hardware:
    """What the machines can do, and what each was using at any time."""

    def __init__(self, logs: list[Path]) -> None:
        def read(name: str) -> list[str]:
            return [(it / name).read_text() for it in logs if (it / name).exists()]

        self.probes = [json.loads(it) for it in read("link.json")]
        self.budget = next((json.loads(it)["budget"] for it in read("budget.json")), None)
        # A lost machine's last line may be cut short.
        meters = [[json.loads(line) for line in it.splitlines() if line.endswith("}")] for it in read("meter.log")]
        self.usage = {it[0]["name"]: it for it in meters if it}
        nodes = {it: [log.stem.removeprefix("node-") for log in it.glob("node-*.log")] for it in logs}
        self.hosts = {node: min(names, key=lambda it: int(it[1:])) for names in nodes.values() for node in names}
        self.native_p50: float | None = None

    def describe(self) -> None:
        units = {"link": (1e-6, "MB/s"), "round_trip": (1e3, "ms"), "disk": (1e-6, "MB/s"), "flush": (1e3, "ms")}
        for key, (scale, unit) in units.items() if self.probes else []:
            print(f"{key.replace('_', ' ')}, {unit}: {spread(it[key] * scale for it in self.probes)}")

    def typical(self, key: str) -> float:
        return median(it[key] for it in self.probes)

    def machines(self, role: str) -> list[list[dict]]:
        return [readings for name, readings in self.usage.items() if name[0] == ROLES[role]]

    def host_of(self, node: str) -> str:
        return self.hosts.get(node, node)

    def condition(self, node: str, began: float, ended: float) -> str:
        if not (used := rates(self.usage.get(self.host_of(node), []), began, ended)):
            return f"{node} not watched"
        cores = f"{used['idle']:.1f} cores idle and {used['stolen']:.1f} withheld"
        return f"{node} had {cores}, its disk {used['disk_busy']:.0%} busy, and got {used['received'] / 1e6:.0f} MB/s"


def rates(readings: list[dict], began: float, ended: float) -> dict[str, float]:
    """How fast each count grew. Nothing for a machine that was not watched for most of that time."""
    inside = [it for it in readings if began - 1 <= it["time"] <= ended + 1]
    if len(inside) < 2 or (seconds := inside[-1]["time"] - inside[0]["time"]) < (ended - began) / 2:
        return {}
    first, last = (it | it["seconds"] for it in (inside[0], inside[-1]))
    grown = {key: (it - first.get(key, 0)) / seconds for key, it in last.items() if isinstance(it, int | float)}
    return grown | {"cores": last["cores"], "memory": last["memory"]}


def describe_usage(who: str, machines: list[list[dict]], began: float, ended: float) -> None:
    if not (used := [it for readings in machines if (it := rates(readings, began, ended))]):
        return
    means = defaultdict(float, {key: mean(it.get(key, 0) for it in used) for key in set().union(*used)})
    print(f"  busy cores of {who}: {spread(it['cores'] - it['idle'] for it in used)}")
    print(f"    withheld: mean {means['stolen']:.2f}, most {max(it['stolen'] for it in used):.2f}")
    shares = {
        "computing": means["user"],
        "in Linux": means["system"],
        "in interrupts": means["interrupts"],
        "idle for the disk": means["iowait"],
        "idle otherwise": means["idle"] - means["iowait"],
        "withheld": means["stolen"],
    }
    print("    their time: " + ", ".join(f"{it / means['cores']:.0%} {what}" for what, it in shares.items()))
    users = [it for it in ("programs", "replicas", "daemons", "etcd", "load", "others") if means[it] >= 0.005]
    print("    cores of: " + ", ".join(f"{it} {means[it]:.2f}" for it in users))
    moved = ", ".join(f"{it} {means[it] / 1e6:.1f}" for it in ("sent", "received", "written"))
    print(f"    MB/s: {moved}; the disk {means['disk_busy']:.0%} busy; memory {means['memory'] / 1e9:.1f} GB")


def describe_phase(hardware: Hardware, what: str, began: float, services: dict[str, dict], limit: str) -> None:
    """Each service has the second at which it was `done`, its `bytes`, and the `nodes` that it waited for."""
    if not (times := [it["done"] for it in services.values()]):
        return
    most = nine_in_ten(times)
    print(f"  {what}: half after {median(times):.1f} s, 90% after {most:.1f}, the last after {max(times):.1f}")
    print(f"    the limit is {limit}")
    describe_usage("servers, up to the 90%", hardware.machines("servers"), began, began + most)
    describe_usage("controls, up to the 90%", hardware.machines("controls"), began, began + most)
    for name, service in sorted(services.items(), key=lambda it: -it[1]["done"])[:LAST_SHOWN]:
        print(f"  among the last was {name}, of {service['bytes'] / 1e6:.0f} MB, after {service['done']:.1f} s")
        for node in service["nodes"]:
            print(f"    {hardware.condition(node, began, began + service['done'])}")


def describe_start(hardware: Hardware, start: dict) -> None:
    services = start["services"]
    print(f"\nthe start; events: {kinds(start['events'])}")
    print(f"  until each was running, s: {spread(it.get('running', it['ready']) for it in services.values())}")
    limit = "not known without `link`"
    if hardware.probes:
        stored: Counter[str] = Counter()
        sent: Counter[str] = Counter()
        for service in services.values():
            stored.update({hardware.host_of(node): service["heap"] for node in service["members"]})
            sent[hardware.host_of(service["primary"])] += 2 * service["heap"]
        link, disk = max(sent.values()) / hardware.typical("link"), max(stored.values()) / hardware.typical("disk")
        limit = f"{max(link, disk):.1f} s: the heaps take the busiest link {link:.1f} s, and disk {disk:.1f}"
    phase = {name: {"done": it["ready"], "bytes": it["heap"], "nodes": it["members"]} for name, it in services.items()}
    describe_phase(hardware, "full, with three copies", start["began"], phase, limit)


def describe_requests(hardware: Hardware, records: list[dict], began: float, ended: float) -> None:
    services = [service for it in records for service in it.get("load", {}).get("services", [])]
    for share in 50, 90, 99:
        each = [percentile([it], share, 0, ended) for it in services]
        print(f"  p{share} with no fault, ms: {percentile(services, share, 0, ended):.1f}; of each: {spread(each)}")
        if share == 50 and "native" in records[0]:
            hardware.native_p50 = median(each)
    if hardware.native_p50 and hardware.probes and "native" not in records[0]:
        limit = hardware.native_p50 + 1000 * (hardware.typical("round_trip") + hardware.typical("flush"))
        print(f"    the limit for p50 is {limit:.1f} ms: native's, a round trip to a backup, and a flush")

    asked = [why for it in records for why in it.get("why", [])]
    if not (answers := [it for it in asked if it["p99_ms"] and began + WHY_SPAN <= it["time"] <= ended]):
        return
    for label, parts in ("a typical request", answers), ("the slowest 1%", [it["slowest"] for it in answers]):
        for kind in "stages", "causes":
            medians = {key: median(it[kind][key] for it in parts) for key in parts[0][kind]}
            print(f"  {kind} of {label}, ms: " + ", ".join(f"{key} {it:.1f}" for key, it in medians.items()))
    for why in sorted(answers, key=lambda it: -it["p99_ms"])[:LAST_SHOWN]:
        cause = max(why["slowest"]["causes"].items(), key=lambda it: it[1])[0]
        machine = hardware.condition(why["primary"], why["time"] - WHY_SPAN, why["time"])
        print(f"  among the slowest was {why['name']}, with p99 of {why['p99_ms']:.0f} ms, for {cause}: {machine}")
