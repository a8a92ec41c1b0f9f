"""Redis's own suite, against a plain Redis and against a replicated one whose primary is killed again and again.

Each unit has a fresh server, since one that fails may leave settings behind that would hang the next.
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from sources import debian_source

REDIS = "redis-server --protected-mode no --enable-debug-command yes --enable-protected-configs yes --save".split() + [""]
SECONDS_BETWEEN_FAILOVERS = 5
# It takes a port on its own machine and expects Redis to fail to move there. A remote Redis moves, and is lost.
NEEDS_THE_CLIENTS_MACHINE = "CONFIG SET rollback on apply error"
# Each run of a unit has this many ports, for its server and for the suite's own use.
FIRST_PORT, PORTS = 11000, 100


def run(options):
    source = debian_source("redis")
    units = options.parts or subprocess.check_output(["./runtest", "--list-tests"], cwd=source, text=True).split()
    with tempfile.TemporaryDirectory() as home, Cluster(options.understudy, home) as cluster:
        servers = {"native": plain_redis, "failed over": replicated_redis}
        runs = [(way, unit) for unit in units for way in servers]

        def run_unit(number):
            way, unit = runs[number]
            port, log = FIRST_PORT + number * PORTS, options.logs / f"{way}-{unit}".replace("/", "-").replace(" ", "-")
            with copy_of(source) as folder, servers[way](cluster, folder, port) as address, log.open("w") as output:
                runner = f"./runtest --host {address} --port {port} --baseport {port + PORTS // 2} --clients 1".split()
                runner += ["--single", unit, "--durable", "--skiptest", NEEDS_THE_CLIENTS_MACHINE, "--timeout", "600"]
                cluster.start_client(runner, folder, output).wait()
            cases = re.findall(r"^\[ok\]: (.*) \(\d+ ms\)$", log.read_text(errors="replace"), re.MULTILINE)
            # Some names have a random key or a time in them.
            return {f"{unit}: {re.sub(r'[0-9]{6,}', 'N', case)}" for case in cases}

        passed = {way: set() for way in servers}
        with Failovers(cluster), ThreadPoolExecutor(options.jobs) as pool:
            for (way, _), cases in zip(runs, pool.map(run_unit, range(len(runs)))):
                passed[way] |= cases
        return passed


@contextmanager
def copy_of(source):
    """The suite empties its own folder as it starts, and looks there for Redis's tools."""
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(source / "tests", f"{folder}/tests")
        shutil.copy(source / "runtest", folder)
        Path(folder, "src").mkdir()
        for tool in ["redis-server", "redis-cli", "redis-benchmark"]:
            Path(folder, "src", tool).symlink_to(shutil.which(tool))
        yield folder


@contextmanager
def plain_redis(cluster, folder, port):
    with cluster.start_client([*REDIS, "--port", str(port)], folder, subprocess.DEVNULL) as redis:
        try:
            yield cluster.await_redis("127.0.0.1", port)
        finally:
            redis.kill()


@contextmanager
def replicated_redis(cluster, folder, port):
    name = f"redis-{port}"
    with cluster.is_whole:
        # Some cases write to the server's folder, as if it were on their own machine.
        cluster.order("run", name, "--workdir", folder, "--durability", "memory", "--", *REDIS, "--port", str(port))
        address = json.loads(cluster.order("status", name, "--json"))["address"]
    try:
        yield cluster.await_redis(address, port)
    finally:
        with cluster.is_whole:
            cluster.order("rm", name)


class Cluster:
    def __init__(self, understudy, home):
        self.understudy = understudy
        self.environment = os.environ | {"UNDERSTUDY_HOME": f"{home}/home", "TERM": "dumb"}
        # Whoever holds this has all three nodes.
        self.is_whole = threading.Lock()

    def __enter__(self):
        # Some cases count on two connections' requests arriving in the order in which they were sent.
        self.order("dev", "up", "--nodes", "3", "--gateways", "1")
        return self

    def __exit__(self, *_):
        self.order("dev", "down")

    def order(self, *words):
        return subprocess.check_output([self.understudy, *words], env=self.environment, text=True)

    def start_client(self, command, folder, output):
        command = [self.understudy, "dev", "exec", "--", *command]
        return subprocess.Popen(command, cwd=folder, env=self.environment, stdout=output, stderr=output)

    def await_redis(self, address, port):
        ping = ["redis-cli", "-h", address, "-p", str(port), "ping"]
        wait_until(lambda: self.start_client(ping, "/", subprocess.DEVNULL).wait() == 0)
        return address

    def services(self):
        return json.loads(self.order("status", "--json"))


class Failovers(threading.Thread):
    def __init__(self, cluster):
        super().__init__()
        self.cluster, self.is_over, self.count = cluster, threading.Event(), 0

    def run(self):
        while not self.is_over.wait(SECONDS_BETWEEN_FAILOVERS):
            with self.cluster.is_whole:
                self.fail_over(self.await_protection())

    def fail_over(self, services):
        """Kills the primary of the service that has had the fewest."""
        if services:
            node = min(services, key=lambda service: service["term"])["primary"]
            self.cluster.order("dev", "fault", "kill", node)
            self.cluster.order("dev", "fault", "restart", node)
            moved = {service["name"]: service["term"] for service in services if service["primary"] == node}
            self.count += len(moved)
            self.await_protection(moved)

    def await_protection(self, old_terms={}):
        def is_protected(service):
            return service["state"] == "protected" and service["term"] != old_terms.get(service["name"])

        wait_until(lambda: all(map(is_protected, self.cluster.services())))
        return self.cluster.services()

    def __enter__(self):
        self.start()

    def __exit__(self, *_):
        lasted = self.is_alive()
        self.is_over.set()
        self.join()
        assert lasted and self.count > 0, "the failovers stopped early"
        print(f"Redis failed over {self.count} times")


def wait_until(condition, patience=300):
    deadline = time.monotonic() + patience
    while not condition():
        assert time.monotonic() < deadline, "it took too long"
        time.sleep(0.1)
