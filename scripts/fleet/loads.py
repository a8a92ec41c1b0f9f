"""One run of the load. Each machine leaves a record of what it saw."""

import contextlib
import gzip
import itertools
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import daemons
from pauses import Witnesses

FIRST_NATIVE_PORT = 7001
WARM_UP = 5
# For the clients to connect before the load, and to read everything back after it.
SLACK = 3


def native(plan, name, **clients):
    """Load the same servers without Understudy."""

    def place(service):
        turn, index = divmod(service["index"], len(plan.servers))
        return plan.servers[index], FIRST_NATIVE_PORT + turn

    daemons.start_meter(plan)
    for service in plan.services():
        server, port = place(service)
        if server == plan.me:
            # It stays, since a server doesn't know when its clients are done.
            words = [f"{plan.programs}/dispatch", "--mode", "workers", "--heap", service["heap"], "--port", port]
            daemons.spawn(plan, service["name"], *words, "--access-log", plan.data / f"{service['name']}.log")
    record = {"native": True}
    with recording(plan, name, record):
        play(plan, record, [], lambda service: "{0[address]}:{1}".format(*place(service)), **clients)


def load(plan, name, lose, drain, back, after, **clients):
    """Load the services, and perhaps lose a rack, bring it back or drain nodes meanwhile."""
    record, done, moment = {}, threading.Event(), time.time() + WARM_UP + after
    addresses = {it["name"]: it["address"] for it in daemons.ask(plan, "status")} if plan.is_client else {}

    def strike():
        time.sleep(max(moment - time.time(), 0))
        if lose and plan.me.get("rack") == lose:
            record["lost"] = time.time()
            daemons.lose_power(plan)
        elif back and daemons.is_lost(plan):
            record["back"] = time.time()
            daemons.come_back(plan)
        elif drain and plan.is_operator:
            record["drain"] = {"nodes": drain, "began": time.time()}
            plan.order("drain", *drain)
            record["drain"]["ended"] = time.time()

    with recording(plan, name, record), ThreadPoolExecutor() as thread:
        struck = (lose or drain or back) and thread.submit(strike)
        watchers = [repeat(ask_why(plan, record), 1, done)] if plan.is_client else []
        watchers += [repeat(note_changes(plan, record), plan.look_interval, done)] if plan.is_operator else []
        play(plan, record, daemons.IN_NAMESPACE, lambda service: f"{addresses[service['name']]}:7000", **clients)
        done.set()
        for watcher in watchers:
            watcher.join()
        if plan.is_operator:
            record["events"] = daemons.events_since(plan, record["began"])
    if struck:
        struck.result()
    if "drain" in record:
        plan.order("undrain", *drain)


@contextlib.contextmanager
def recording(plan, name, record):
    witnesses = Witnesses()
    record |= {"machine": plan.me, "began": time.time()}
    try:
        yield
    finally:
        record["pauses"] = witnesses.finish()
        (plan.logs / f"{name}.run.gz").write_bytes(gzip.compress(json.dumps(record).encode(), 6))


def play(plan, record, prefix, address_of, rate, uneven, connections, seconds, impatient):
    record["rate"] = f"{rate} a second{' to the busiest' if uneven else ' each'}"
    if not plan.is_client:
        time.sleep(WARM_UP + seconds + SLACK)
        return
    words = [*prefix, f"{plan.programs}/understudy-lab", "load", "--bursty", "--json", "--histograms"]
    words += ["--rate", rate, "--warm-up", f"{WARM_UP}s", "--duration", f"{seconds}s", "--max-stall", "3s"]
    words += ["--threads", max(os.cpu_count() // 2, 1), "--seed", plan.me["index"] << 16]
    words += ["--connections", connections] + ["--impatient"] * impatient
    for service in plan.services_of_this_client():
        own_rate = f"?rate={max(rate // (service['index'] + 1), 1)}" if uneven else ""
        words.append(f"dispatch://{address_of(service)}{own_rate}")
    if not (printed := subprocess.run(map(str, words), stdout=subprocess.PIPE).stdout):
        raise SystemExit("the load could not run")
    record["load"] = json.loads(printed)


def ask_why(plan, record):
    """Of this machine's services in turn. Release 0.3 has no `why`."""
    services, answers = itertools.cycle(plan.services_of_this_client()), record.setdefault("why", [])

    def ask():
        with contextlib.suppress(subprocess.SubprocessError):
            answer = plan.order("why", next(services)["name"], "--json", timeout=5, stderr=subprocess.DEVNULL)
            answers.append(json.loads(answer) | {"time": time.time()})

    return ask


def note_changes(plan, record):
    """Keeps of each look at the fleet only the services that differ from the look before."""
    last, looks = {}, record.setdefault("status", [])

    def look():
        with contextlib.suppress(subprocess.SubprocessError):
            changed = []
            for service in daemons.ask(plan, "status"):
                rough = service | {"memory": service["memory"] >> 24, "disk": service["disk"] >> 28}
                if last.get(service["name"]) != rough:
                    last[service["name"]] = rough
                    changed.append(service)
            looks.append({"services": changed, "time": time.time()})

    return look


def repeat(action, seconds, done):
    def run():
        action()
        while not done.wait(seconds):
            action()

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread
