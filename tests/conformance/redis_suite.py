"""Redis's own suite, against a plain Redis and against a replicated one whose primary is killed again and again."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import threading

from sources import debian_source

REDIS = "redis-server --protected-mode no --enable-debug-command yes --enable-protected-configs yes --save".split() + [""]
SECONDS_BETWEEN_FAILOVERS = 5
# It takes a port on its own machine and expects Redis to fail to move there. A remote Redis moves, and is lost.
NEEDS_THE_CLIENTS_MACHINE = "CONFIG SET rollback on apply error"


def run(options):
    with tempfile.TemporaryDirectory() as folder:
        source = shutil.copytree(debian_source("redis"), f"{folder}/redis")
        for tool in ["redis-server", "redis-cli", "redis-benchmark"]:
            shutil.copy(shutil.which(tool), f"{source}/src")
        units = options.parts or subprocess.check_output(["./runtest", "--list-tests"], cwd=source, text=True).split()
        environment = os.environ | {"UNDERSTUDY_HOME": f"{folder}/home"}

        def understudy(*words):
            return subprocess.check_output([options.understudy, *words], env=environment, text=True)

        def run_units(way, address):
            passed = set()
            for unit in units:
                runner = ["./runtest", "--host", address, "--port", "6379", "--single", unit, "--durable"]
                runner += ["--skiptest", NEEDS_THE_CLIENTS_MACHINE, "--timeout", "600"]
                log = options.logs / f"{way}-{unit.replace('/', '-')}"
                with log.open("w") as output:
                    command = [options.understudy, "dev", "exec", "--", *runner]
                    subprocess.call(command, cwd=source, env=environment | {"TERM": "dumb"}, stdout=output, stderr=output)
                cases = re.findall(r"^\[ok\]: (.*) \(\d+ ms\)$", log.read_text(errors="replace"), re.MULTILINE)
                # Some names have a random key or a time in them.
                passed |= {f"{unit}: {re.sub(r'[0-9]{6,}', 'N', case)}" for case in cases}
            return passed

        # Some cases count on two connections' requests arriving in the order in which they were sent.
        understudy("dev", "up", "--nodes", "3", "--gateways", "1")
        try:
            in_clients_network = [options.understudy, "dev", "exec", "--"]
            plain = subprocess.Popen(in_clients_network + REDIS, cwd=folder, env=environment, stdout=subprocess.DEVNULL)
            try:
                # Some cases write to the server's folder, as if it were on their own machine.
                understudy("run", "kv", "--workdir", folder, "--durability", "memory", "--", *REDIS)
                native = run_units("native", "127.0.0.1")
            finally:
                plain.kill()
            with Failovers(understudy) as failovers:
                return {"native": native, "failed over": run_units("replicated", failovers.status()["address"])}
        finally:
            understudy("dev", "down")


class Failovers(threading.Thread):
    def __init__(self, understudy):
        super().__init__()
        self.understudy, self.is_over, self.count = understudy, threading.Event(), 0

    def status(self):
        return json.loads(self.understudy("status", "kv", "--json"))

    def run(self):
        while not self.is_over.is_set():
            status = self.status()
            if status["state"] == "protected":
                self.understudy("dev", "fault", "kill", status["primary"])
                self.understudy("dev", "fault", "restart", status["primary"])
                self.count += 1
            self.is_over.wait(SECONDS_BETWEEN_FAILOVERS)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        lasted = self.is_alive()
        self.is_over.set()
        self.join()
        assert lasted and self.count > 0, "the failovers stopped early"
        print(f"Redis's primary was killed {self.count} times")
