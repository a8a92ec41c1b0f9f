"""What the machines' links and disks can do, from which the limits and a rebuild's budget follow."""

import contextlib
import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median

PORT = 7900
STREAMS = 4
SECONDS = 4
PATIENCE = 30
SAMPLES = 200


def link(plan):
    """Have each server send to the next four at once, and note what it gets. Time its round trips and its disk."""
    if not plan.is_server:
        return
    ring = plan.servers[plan.me["index"] + 1 :] + plan.servers[: plan.me["index"]]
    with socket.create_server((plan.me["address"], PORT)) as listener, ThreadPoolExecutor(2 * STREAMS) as threads:
        listener.settimeout(PATIENCE)
        sent = [threads.submit(send, server["address"]) for server in ring[:STREAMS]]
        rate = sum(threads.map(receive, [listener] * len(sent)))
    found = {"link": rate, "round_trip": time_round_trips(ring[0]["address"])} | time_disk(plan.data / "probe")
    (plan.logs / "link.json").write_text(json.dumps(found))
    print(f"{rate / 1e6:.0f} MB/s")


def time_round_trips(address):
    """A refusal is an answer, and needs no server."""

    def knock():
        with contextlib.suppress(ConnectionRefusedError):
            socket.create_connection((address, PORT + 1), PATIENCE).close()

    time.sleep(1)
    return median(timed(knock) for _ in range(SAMPLES))


def time_disk(path):
    chunk = os.urandom(1 << 20)
    with open(path, "wb", buffering=0) as file:
        path.unlink()

        def save(count, size):
            file.seek(0)
            for _ in range(count):
                file.write(chunk[:size])
            os.fdatasync(file.fileno())

        speed = (512 << 20) / timed(lambda: save(512, 1 << 20))
        return {"disk": speed, "flush": median(timed(lambda: save(1, 4096)) for _ in range(SAMPLES))}


def timed(action):
    began = time.perf_counter()
    action()
    return time.perf_counter() - began


def send(address):
    for _ in range(PATIENCE * 10):
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection((address, PORT)) as stream:
            end, chunk = time.time() + SECONDS, bytes(1 << 20)
            while time.time() < end:
                stream.sendall(chunk)
            return
        time.sleep(0.1)


def receive(listener):
    with listener.accept()[0] as stream:
        began, buffer = time.time(), bytearray(1 << 20)
        return sum(iter(lambda: stream.recv_into(buffer), 0)) / (time.time() - began)
