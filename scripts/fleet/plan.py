"""Which machine does what, and where things are on it."""

import json
import os
import shutil
import socket
import subprocess
from functools import cached_property
from ipaddress import IPv4Network
from pathlib import Path

SERVICE_NETWORK = IPv4Network("10.200.0.0/16")
# Clients use this in a namespace that has no other route than to the services.
CLIENT_NETWORK = IPv4Network("10.201.0.0/16")
CONTROL_MACHINES = 3
# Of a server with several nodes.
FIRST_PORT, PORTS_EACH = 8000, 2


def prepare(folder, servers, controls, clients, racks, nodes_each, **settings):
    """Make the plan and the keys."""
    folder.mkdir(parents=True)
    settings["understudy"] = settings["understudy"] or f"{settings['programs']}/understudy"
    members = controls or servers[:CONTROL_MACHINES]

    def machine(name, address, index, nodes):
        member = members.index(address) + 1 if address in members else None
        place = {"address": address, "rack": f"r{index % racks + 1}", "index": index}
        return {"name": name, "nodes": nodes, "member": member} | place

    settings["servers"] = [
        machine(f"n{index + 1}", address, index, [f"n{index + 1 + it * len(servers)}" for it in range(nodes_each)])
        for index, address in enumerate(servers)
    ]
    settings["controls"] = [machine(f"c{index + 1}", address, index, []) for index, address in enumerate(controls)]
    settings["clients"] = [
        {"name": f"g{index + 1}", "address": address, "index": index} for index, address in enumerate(clients)
    ]
    (folder / "plan.json").write_text(json.dumps(settings))
    plan = Plan(folder)
    plan.order("init", "--etcd", ",".join(members), "--service-network", SERVICE_NETWORK)
    for server in plan.servers:
        for turn, node in enumerate(server["nodes"]):
            address = server["address"] + (f":{FIRST_PORT + PORTS_EACH * turn}" if nodes_each > 1 else "")
            plan.order("issue", "node", node, "--address", address, "--rack", server["rack"])
    for client in plan.clients:
        plan.order("issue", "gateway", client["name"], "--address", client["address"], "--unique-clients")


class Plan:
    def __init__(self, folder):
        self.home = Path(folder).resolve() / "home"
        vars(self).update(json.loads((self.home.parent / "plan.json").read_text()))
        self.data, self.logs = Path(self.data), Path(self.logs)
        self.own_home = self.home
        self.machines = self.servers + self.controls + self.clients
        self.nodes = [node for server in self.servers for node in server["nodes"]]

    @cached_property
    def me(self):
        for machine in self.machines:
            if is_own(machine["address"]):
                # A home remembers its cluster, and would take the next one for that with its etcd wiped.
                self.own_home = self.data / "operator"
                if not self.own_home.exists():
                    shutil.copytree(self.home, self.own_home, ignore=shutil.ignore_patterns("issued"))
                self.logs.mkdir(parents=True, exist_ok=True)
                return machine
        raise SystemExit("none of the plan's addresses is this machine's")

    @property
    def is_server(self):
        return self.me in self.servers

    @property
    def is_client(self):
        return self.me in self.clients

    @property
    def is_operator(self):
        return self.me == self.clients[0]

    @property
    def look_interval(self):
        """A look at a large fleet is itself a load."""
        return max(0.5, len(self.nodes) * self.each / 5000)

    def services(self):
        """The large ones come first, so that their replicas are placed on different nodes."""
        for index in range(len(self.nodes) * self.each):
            heap = "2G" if index < self.large else self.heap
            yield {"name": f"s{index + 1}", "index": index, "heap": heap}

    def services_of_this_client(self):
        return list(self.services())[self.me["index"] :: len(self.clients)]

    def order(self, *words, timeout=1200, stderr=None):
        """Runs an operator's command, and returns what it printed."""
        environment = os.environ | {"UNDERSTUDY_HOME": str(self.own_home)}
        words = [self.understudy, *map(str, words)]
        return subprocess.check_output(words, env=environment, stderr=stderr, timeout=timeout)


def is_own(address):
    with socket.socket() as probe:
        try:
            probe.bind((address, 0))
        except OSError:
            return False
    return True
