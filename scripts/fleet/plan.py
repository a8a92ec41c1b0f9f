"""Which machine does what, and where things are on it."""

import json
import os
import socket
import subprocess
from functools import cached_property
from ipaddress import IPv4Network
from pathlib import Path

SERVICE_NETWORK = IPv4Network("10.200.0.0/16")
# Clients use this in a namespace that has no other route than to the services.
CLIENT_NETWORK = IPv4Network("10.201.0.0/16")
CONTROL_MACHINES = 3


def prepare(folder, servers, clients, racks, **settings):
    """Make the plan and the keys."""
    folder.mkdir(parents=True)
    settings["understudy"] = settings["understudy"] or f"{settings['programs']}/understudy"
    settings["servers"] = [
        {"name": f"n{index + 1}", "address": address, "rack": f"r{index % racks + 1}", "index": index}
        for index, address in enumerate(servers)
    ]
    settings["clients"] = [
        {"name": f"g{index + 1}", "address": address, "index": index} for index, address in enumerate(clients)
    ]
    (folder / "plan.json").write_text(json.dumps(settings))
    plan = Plan(folder)
    plan.order("init", "--etcd", ",".join(servers[:CONTROL_MACHINES]), "--service-network", SERVICE_NETWORK)
    for server in plan.servers:
        plan.order("issue", "node", server["name"], "--address", server["address"], "--rack", server["rack"])
    for client in plan.clients:
        plan.order("issue", "gateway", client["name"], "--address", client["address"], "--unique-clients")


class Plan:
    def __init__(self, folder):
        self.home = Path(folder).resolve() / "home"
        vars(self).update(json.loads((self.home.parent / "plan.json").read_text()))
        self.data, self.logs = Path(self.data), Path(self.logs)

    @cached_property
    def me(self):
        for machine in self.servers + self.clients:
            if is_own(machine["address"]):
                self.data.mkdir(parents=True, exist_ok=True)
                self.logs.mkdir(parents=True, exist_ok=True)
                return machine
        raise SystemExit("none of the plan's addresses is this machine's")

    @property
    def is_server(self):
        return self.me in self.servers

    @property
    def is_operator(self):
        return self.me == self.clients[0]

    def services(self):
        """The large ones come first, so that their replicas are placed on different nodes."""
        for index in range(len(self.servers) * self.each):
            heap = "2G" if index < self.large else self.heap
            yield {"name": f"s{index + 1}", "index": index, "heap": heap}

    def services_of_this_client(self):
        return list(self.services())[self.me["index"] :: len(self.clients)]

    def order(self, *words, timeout=600):
        """Runs an operator's command, and returns what it printed."""
        environment = os.environ | {"UNDERSTUDY_HOME": str(self.home)}
        words = [self.understudy, *map(str, words)]
        return subprocess.run(words, env=environment, stdout=subprocess.PIPE, check=True, timeout=timeout).stdout


def is_own(address):
    with socket.socket() as probe:
        try:
            probe.bind((address, 0))
        except OSError:
            return False
    return True
