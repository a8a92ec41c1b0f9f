"""Starting and ending a machine's daemons, and the services."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

from plan import CLIENT_NETWORK, CONTROL_MACHINES, SERVICE_NETWORK

NAMESPACE = "understudy-fleet"
IN_NAMESPACE = ["ip", "netns", "exec", NAMESPACE]
DEVICE = "fleet-clients"


def up(plan, link):
    """Start the daemons, or those of a lost rack again."""
    set_reachable(plan, True)
    name, number = plan.me["name"], plan.me["index"] + 1
    if plan.is_server:
        run("sysctl", "-qe", "kernel.perf_event_paranoid=2")
        if number <= CONTROL_MACHINES:
            launch(plan, "etcd", f"e{number}")
            launch(plan, "control", f"c{number}")
        rates = ["--link-mbit", link * 8, "--rebuild-rate", link * 1_000_000 // 3]
        launch(plan, "node", name, *rates, *plan.node_options)
    else:
        connect_clients(plan)
        launch(plan, "gateway", name, "--clients", CLIENT_NETWORK)


def start(plan):
    """Start all services at once, and wait until their heaps are full and have three copies."""
    if not plan.is_operator:
        return
    wait_for("every node", lambda: [it["state"] for it in ask(plan, "nodes")] == ["up"] * len(plan.servers))
    line = "{name} --copy {0}/dispatch:/dispatch -- /dispatch --mode workers --heap {heap}\n"
    (plan.data / "services").write_text("".join(line.format(plan.programs, **it) for it in plan.services()))
    began = time.time()
    plan.order("apply", "--file", plan.data / "services")

    def is_ready(service):
        # Nodes report sizes only roughly. A load waits for the rest, since a server answers once its heap is full.
        heap = next(size(it["heap"]) for it in plan.services() if it["name"] == service["name"])
        return service["state"] == "protected" and service["memory"] >= heap * 0.8

    wait_for("every service", lambda: all(map(is_ready, ask(plan, "status"))))
    record = {"seconds": time.time() - began, "events": events_since(plan, began)}
    (plan.logs / "start.json").write_text(json.dumps(record))


def down(plan):
    """End the daemons, and remove their data."""
    kill_daemons(plan)
    set_reachable(plan, True)
    subprocess.run(["ip", "netns", "delete", NAMESPACE], stderr=subprocess.DEVNULL)
    shutil.rmtree(plan.data, ignore_errors=True)


def lose_power(plan):
    """No goodbye, and no refusal, reaches anyone."""
    set_reachable(plan, False)
    kill_daemons(plan)


def launch(plan, role, name, *options):
    """Unless it is running."""
    pid_file, home = plan.data / f"{role}.pid", plan.data / f"{role}-home"
    if pid_file.exists():
        return
    shutil.copytree(plan.home / "issued" / f"{role}-{name}", home, dirs_exist_ok=True)
    words = map(str, [plan.understudy, role, "--home", home, "--data", plan.data / role, *options])
    with open(plan.logs / f"{role}.log", "a") as log:
        daemon = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    pid_file.write_text(str(daemon.pid))


def kill_daemons(plan):
    for pid_file in plan.data.glob("*.pid"):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int(pid_file.read_text()), signal.SIGKILL)
        pid_file.unlink()


def set_reachable(plan, is_reachable):
    others = [it["address"] for it in plan.servers + plan.clients if it != plan.me]
    lines = "".join(f"route {'delete' if is_reachable else 'add'} blackhole {it}\n" for it in others)
    subprocess.run(["ip", "-force", "-batch", "-"], input=lines.encode(), capture_output=True, check=not is_reachable)


def connect_clients(plan):
    """In a namespace of their own, no packet for a service can take a default route, nor can one for a client."""
    if NAMESPACE.encode() in run("ip", "netns", "list"):
        return
    outside, inside = (CLIENT_NETWORK[2 * plan.me["index"] + end] for end in (1, 2))
    for network in SERVICE_NETWORK, CLIENT_NETWORK:
        run("ip", "route", "replace", "blackhole", network, "metric", 1000)
    run("sysctl", "-qw", "net.ipv4.ip_forward=1")
    run("ip", "netns", "add", NAMESPACE)
    run("ip", "link", "add", DEVICE, "type", "veth", "peer", "name", DEVICE, "netns", NAMESPACE)
    for prefix, own, peer in ([], outside, inside), (IN_NAMESPACE, inside, outside):
        run(*prefix, "ip", "address", "add", own, "peer", peer, "dev", DEVICE)
        run(*prefix, "ip", "link", "set", DEVICE, "up")
    run(*IN_NAMESPACE, "ip", "route", "add", SERVICE_NETWORK, "via", outside)


def ask(plan, what):
    return json.loads(plan.order(what, "--json", timeout=20))


def events_since(plan, since):
    lines = plan.order("events", "--json", "--since", f"{round(time.time() - since) + 1}s").splitlines()
    return [json.loads(line) for line in lines]


def wait_for(what, is_there, seconds=400):
    deadline = time.time() + seconds
    while time.time() < deadline:
        with contextlib.suppress(subprocess.SubprocessError):
            if is_there():
                return
        time.sleep(1)
    raise SystemExit(f"{what} did not come in {seconds} s: see the logs")


def size(text):
    return int(text[:-1]) << {"M": 20, "G": 30}[text[-1]]


def run(*words):
    return subprocess.run(map(str, words), stdout=subprocess.PIPE, check=True).stdout
