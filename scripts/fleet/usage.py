"""What a machine is using, as counts that only grow. Run by itself, it prints them every two seconds."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

TICK = os.sysconf("SC_CLK_TCK")


class Meter:
    def __init__(self, address):
        cards = json.loads(subprocess.check_output(["ip", "-json", "address"]))
        self.card = next(it["ifname"] for it in cards if any(own["local"] == address for own in it["addr_info"]))
        self.seen, self.seconds, self.packets = {}, Counter(), {}

    def read(self):
        self.count_processes()
        times = [int(it) / TICK for it in Path("/proc/stat").read_text().split()[1:9]]
        disks = [it.read_text().split() for it in Path("/sys/block").glob("*/stat") if (it.parent / "device").exists()]
        memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
        lines = (it.split(":") for it in Path("/proc/net/dev").read_text().splitlines()[2:])
        traffic = next(counts.split() for card, counts in lines if card.strip() == self.card)
        return {
            "time": time.time(),
            "user": times[0] + times[1],
            "system": times[2],
            "interrupts": times[5] + times[6],
            "iowait": times[4],
            "received": int(traffic[0]),
            "sent": int(traffic[8]),
            "disk_busy": max((int(it[9]) for it in disks), default=0) / 1000,
            # Idle time is exact, where the busy times are sampled.
            "idle": times[3] + times[4],
            "stolen": times[7],
            "written": sum(int(it[6]) for it in disks) * 512,
            "memory": (int(memory["MemTotal:"]) - int(memory["MemAvailable:"])) << 10,
            "seconds": dict(self.seconds),
            "packets": self.packets | count_packets("self", {"dropped": "RcvbufErrors", "resent": "RetransSegs"}),
        }

    def count_processes(self):
        processes = {}
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                name, rest = (folder / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                fields = rest.split()
                processes[folder.name] = (name, fields[1], (int(fields[11]) + int(fields[12])) / TICK)
        # A replica is a child of its node's daemon, and a sandbox is a replica's.
        daemons = {pid for pid, (name, _, _) in processes.items() if name == "understudy"}

        def kind(pid):
            name, parent, _ = processes[pid]
            if pid in daemons and parent not in daemons:
                return "daemons"
            if parent in daemons and name != "etcd":
                return "replicas"
            if parent in processes and kind(parent) in ("replicas", "programs"):
                return "programs"
            return {"understudy-lab": "load", "dispatch": "programs", "etcd": "etcd"}.get(name, "others")

        for pid, (_, _, seconds) in processes.items():
            self.seconds[kind(pid)] += max(seconds - self.seen.get(pid, 0), 0)
            if kind(pid) == "load":
                self.packets |= count_packets(pid, {"sent by clients": "OutSegs", "resent by them": "RetransSegs"})
        self.seen = {pid: seconds for pid, (_, _, seconds) in processes.items()}


def count_packets(pid, fields):
    """In the network namespace of a process, unless that has ended."""
    with contextlib.suppress(OSError):
        lines = [it.split()[1:] for it in Path(f"/proc/{pid}/net/snmp").read_text().splitlines() if it[:4] in ("Tcp:", "Udp:")]
        counts = {name: int(it) for names, values in zip(lines[::2], lines[1::2]) for name, it in zip(names, values)}
        return {kind: counts[field] for kind, field in fields.items()}
    return {}


def main(machine):
    meter, constants = Meter(machine["address"]), {"name": machine["name"], "cores": os.cpu_count()}
    while True:
        print(json.dumps(meter.read() | constants), flush=True)
        time.sleep(2)


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
