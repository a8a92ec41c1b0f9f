"""One run of the load. Each machine leaves a record of what it saw."""

import contextlib
import gzip
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import daemons
from pauses import Witnesses
from usage import Meter

FIRST_NATIVE_PORT = 7001
WARM_UP = 5
# For the clients to connect before the load, and to read everything back after it.
SLACK = 3


def native(plan, name, rate, seconds):
    """Load the same servers without Understudy."""

    def place(service):
        turn, index = divmod(service["index"], len(plan.servers))
        return plan.servers[index], FIRST_NATIVE_PORT + turn

    if plan.is_server:
        for service in plan.services():
            server, port = place(service)
            if server == plan.me:
                start_natively(plan, service, port)
    targets = ["{0[address]}:{1}".format(*place(it)) for it in plan.services_of_this_client()]
    measure(plan, name, rate, seconds, [], targets)


def load(plan, name, rate, seconds, impatient, lose, drain, after):
    """Load the services, and perhaps lose a rack or drain nodes meanwhile."""
    targets = []
    if not plan.is_server:
        addresses = {it["name"]: it["address"] for it in daemons.ask(plan, "status")}
        targets = [f"{addresses[it['name']]}:7000" for it in plan.services_of_this_client()]
    loss = time.time() + WARM_UP + after if lose and plan.me.get("rack") == lose else None
    with ThreadPoolExecutor() as thread:
        drained = drain and plan.is_operator and thread.submit(time_drain, plan, drain, WARM_UP + after)
        measure(plan, name, rate, seconds, daemons.IN_NAMESPACE, targets, loss, plan.is_operator, impatient)
    if drained:
        print(f"the drain took {drained.result():.0f} s")
        plan.order("undrain", *drain)


def time_drain(plan, nodes, delay):
    time.sleep(delay)
    began = time.time()
    plan.order("drain", *nodes)
    return time.time() - began


def start_natively(plan, service, port):
    """It stays until `down`, since a server doesn't know when its clients are done."""
    pid_file = plan.data / f"{service['name']}.pid"
    if not pid_file.exists():
        words = [f"{plan.programs}/dispatch", "--mode", "workers", "--heap", service["heap"], "--port", str(port)]
        words += ["--access-log", plan.data / f"{service['name']}.log"]
        quiet = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
        pid_file.write_text(str(subprocess.Popen(words, start_new_session=True, **quiet).pid))


def measure(plan, name, rate, seconds, prefix, targets, loss=None, watches=False, impatient=False):
    began, done, meter, witnesses = time.time(), threading.Event(), Meter(), Witnesses()
    record = {"machine": plan.me, "cores": os.cpu_count(), "rate": rate, "usage": [], "status": []}

    def watch():
        with contextlib.suppress(subprocess.SubprocessError):
            record["status"].append({"services": daemons.ask(plan, "status"), "time": time.time()})

    threads = [repeat(lambda: record["usage"].append(meter.read()), 2, done)]
    threads += [repeat(watch, 1, done)] if watches else []
    if loss:
        time.sleep(loss - time.time())
        record["lost"] = time.time()
        daemons.lose_power(plan)
    elif plan.is_server:
        time.sleep(WARM_UP + seconds + SLACK)
    else:
        words = [*prefix, f"{plan.programs}/understudy-lab", "load", "--bursty", "--json", "--histograms"]
        words += ["--rate", rate, "--warm-up", f"{WARM_UP}s", "--duration", f"{seconds}s", "--max-stall", "3s"]
        words += ["--threads", max(os.cpu_count() // 2, 1), "--seed", plan.me["index"] << 16]
        words += ["--impatient"] * impatient
        words += [f"dispatch://{target}" for target in targets]
        record["load"] = json.loads(subprocess.run(map(str, words), stdout=subprocess.PIPE).stdout)
    done.set()
    for thread in threads:
        thread.join()
    record["pauses"] = witnesses.finish()
    if watches:
        record["events"] = daemons.events_since(plan, began)
        record["status"] = changes(record["status"])
    (plan.logs / f"{name}.run.gz").write_bytes(gzip.compress(json.dumps(record).encode()))


def repeat(action, seconds, done):
    def run():
        action()
        while not done.wait(seconds):
            action()

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def changes(looks):
    """Keeps of each look at the fleet only the services that differ from the look before."""
    last = {}
    for look in looks:
        now = {it["name"]: it | {"memory": it["memory"] >> 24 << 24, "disk": 0} for it in look["services"]}
        look["services"] = [it for it in look["services"] if last.get(it["name"]) != now[it["name"]]]
        last = now
    return looks
