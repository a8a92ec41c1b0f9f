"""When each core was away, as a virtual machine's can be. It labels a stall, and excuses none."""

import json
import os
import subprocess
import sys
import time

NAP = 0.02
SHORTEST = 0.04


class Witnesses:
    """A process on each core, which only sleeps, and runs ahead of everything else."""

    def __init__(self) -> None:
        self.processes = [
            subprocess.Popen([sys.executable, "-S", __file__, str(core)], stdout=subprocess.PIPE)
            for core in sorted(os.sched_getaffinity(0))
        ]

    def finish(self) -> list[dict]:
        for process in self.processes:
            process.kill()
        return [json.loads(line) for process in self.processes for line in process.communicate()[0].splitlines()]


def watch(core: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    parent = os.getppid()
    while os.getppid() == parent:
        due = time.time() + NAP
        time.sleep(NAP)
        if (late := time.time() - due) >= SHORTEST:
            print(json.dumps({"core": core, "at": round(due, 3), "for": round(late, 3)}), flush=True)


if __name__ == "__main__":
    watch(int(sys.argv[1]))
