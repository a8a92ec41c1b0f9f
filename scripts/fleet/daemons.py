"""Starting and ending a machine's daemons, and the services."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import usage
from plan import CLIENT_NETWORK, SERVICE_NETWORK

NAMESPACE = "understudy-fleet"
IN_NAMESPACE = ["ip", "netns", "exec", NAMESPACE]
DEVICE = "fleet-clients"
MARKERS = "/dev/shm/understudy-fleet"

spawned = {}


def up(plan, link):
    """Start the daemons, or those of a lost rack again."""
    set_reachable(plan, True)
    start_meter(plan)
    if plan.is_client:
        connect_clients(plan)
        launch(plan, "gateway", plan.me["name"], "--clients", CLIENT_NETWORK)
    else:
        launch_server(plan, link)
    time.sleep(1)
    if ended := [name for name, process in spawned.items() if process.poll() is not None]:
        raise SystemExit(f"{ended[0]} ended at once: {(plan.logs / f'{ended[0]}.log').read_text()[-500:]}")


def launch_server(plan, link):
    run("sysctl", "-qe", "kernel.perf_event_paranoid=2")
    if number := plan.me["member"]:
        launch(plan, "etcd", f"e{number}")
        launch(plan, "control", f"c{number}")
    nodes, budget = plan.me["nodes"], link * 1_000_000 // 3
    (plan.logs / "budget.json").write_text(json.dumps({"link": link, "budget": budget}))
    for name in nodes:
        options = ["--link-mbit", link * 8, "--rebuild-rate", budget // len(nodes), "--markers", f"{MARKERS}/{name}"]
        options += ["--shared-system-files", plan.data / "system"] if len(nodes) > 1 and not shares_files(plan) else []
        launch(plan, "node", name, *options, *plan.node_options)


def shares_files(plan):
    return any(it.startswith("--shared-system-files") for it in plan.node_options)


def come_back(plan):
    up(plan, json.loads((plan.logs / "budget.json").read_text())["link"])


def start(plan):
    """Start all services at once, and wait until their heaps are full and have three copies."""
    if not plan.is_operator:
        return
    wait_for(plan, "every node", lambda: [it["state"] for it in ask(plan, "nodes")] == ["up"] * len(plan.nodes))
    line = "{name} --copy {0}/dispatch:/dispatch -- /dispatch --mode workers --heap {heap}\n"
    (plan.data / "services").write_text("".join(line.format(plan.programs, **it) for it in plan.services()))
    heaps = {it["name"]: size(it["heap"]) for it in plan.services()}
    began, services = time.time(), {}

    def are_ready():
        if applied.done() and applied.exception():
            raise SystemExit(f"apply failed: {applied.exception()}")
        looked = ask(plan, "status")
        for status in looked:
            service = services.setdefault(status["name"], {"heap": heaps[status["name"]]})
            service |= {key: status[key] for key in ("primary", "members")}
            if status["primary"] and status["memory"]:
                service.setdefault("running", time.time() - began)
            # Nodes report sizes only roughly. A load waits for the rest, since a server answers once its heap is full.
            if status["state"] == "protected" and status["memory"] >= service["heap"] * 0.8:
                service.setdefault("ready", time.time() - began)
        return sum("ready" in it for it in services.values()) == len(heaps)

    with ThreadPoolExecutor() as thread:
        applied = thread.submit(plan.order, "apply", "--file", plan.data / "services")
        wait_for(plan, "every service", are_ready)
    record = {"began": began, "services": services, "events": events_since(plan, began)}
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


def is_lost(plan):
    return not any(plan.data.glob("*.pid"))


def launch(plan, role, name, *options):
    home = plan.data / f"{name}-home"
    if not home.exists():
        shutil.copytree(plan.home / "issued" / f"{role}-{name}", home)
    spawn(plan, f"{role}-{name}", plan.understudy, role, "--home", home, "--data", plan.data / name, *options)


def start_meter(plan):
    spawn(plan, "meter", sys.executable, usage.__file__, json.dumps(plan.me))


def spawn(plan, name, *words):
    """Unless it is running. It stays until `down`."""
    pid_file = plan.data / f"{name}.pid"
    if not pid_file.exists():
        with open(plan.logs / f"{name}.log", "a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            spawned[name] = subprocess.Popen(map(str, words), start_new_session=True, **streams)
        pid_file.write_text(str(spawned[name].pid))


def kill_daemons(plan):
    for pid_file in plan.data.glob("*.pid"):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int(pid_file.read_text()), signal.SIGKILL)
        pid_file.unlink()
    shutil.rmtree(MARKERS, ignore_errors=True)


def set_reachable(plan, is_reachable):
    others = [it["address"] for it in plan.machines if it != plan.me]
    lines = "".join(f"route {'delete' if is_reachable else 'add'} blackhole {it}\n" for it in others)
    subprocess.run(["ip", "-force", "-batch", "-"], input=lines.encode(), capture_output=True, check=not is_reachable)


def connect_clients(plan):
    """In a namespace of their own, no packet for a service can take a default route, nor can one for a client."""
    if NAMESPACE.encode() in run("ip", "netns", "list"):
        return
    outside, inside = (CLIENT_NETWORK[4 * plan.me["index"] + end] for end in (1, 2))
    for network in SERVICE_NETWORK, CLIENT_NETWORK:
        run("ip", "route", "replace", "blackhole", network, "metric", 1000)
    run("sysctl", "-qw", "net.ipv4.ip_forward=1")
    run("ip", "netns", "add", NAMESPACE)
    run("ip", "link", "add", DEVICE, "type", "veth", "peer", "name", DEVICE, "netns", NAMESPACE)
    # A subnet, since a machine with `arp_ignore` set answers for no address that has a `peer`.
    for prefix, own in ([], outside), (IN_NAMESPACE, inside):
        run(*prefix, "ip", "address", "add", f"{own}/30", "dev", DEVICE)
        run(*prefix, "ip", "link", "set", DEVICE, "up")
    run(*IN_NAMESPACE, "ip", "route", "add", SERVICE_NETWORK, "via", outside)


def ask(plan, what):
    return json.loads(plan.order(what, "--json", timeout=20))


def events_since(plan, since):
    """Control keeps only the last 20,000."""
    lines = plan.order("events", "--json", "--since", f"{round(time.time() - since) + 1}s").splitlines()
    return [json.loads(line) for line in lines]


def wait_for(plan, what, is_there):
    seconds = 400 + len(plan.nodes) // 2
    deadline = time.time() + seconds
    while time.time() < deadline:
        with contextlib.suppress(subprocess.SubprocessError):
            if is_there():
                return
        time.sleep(plan.look_interval)
    raise SystemExit(f"{what} did not come in {seconds} s: see the logs")


def size(text):
    return int(text[:-1]) << {"M": 20, "G": 30}[text[-1]]


def run(*words):
    return subprocess.run(map(str, words), stdout=subprocess.PIPE, check=True).stdout
