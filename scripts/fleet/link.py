"""What the machines' links carry, which a rebuild's budget is a part of."""

import contextlib
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

PORT = 7900
STREAMS = 4
SECONDS = 4
PATIENCE = 30


def link(plan):
    """Have each server send to the next four at once, and note what it gets."""
    if not plan.is_server:
        return
    ring = plan.servers[plan.me["index"] + 1 :] + plan.servers[: plan.me["index"]]
    with socket.create_server((plan.me["address"], PORT)) as listener, ThreadPoolExecutor(2 * STREAMS) as threads:
        listener.settimeout(PATIENCE)
        sent = [threads.submit(send, server["address"]) for server in ring[:STREAMS]]
        rate = sum(threads.map(receive, [listener] * len(sent)))
    (plan.logs / "link.json").write_text(json.dumps(rate))
    print(f"{rate / 1e6:.0f} MB/s")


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
