"""A server at port 7 that falls ill, or only seems to, when a client says so.

It answers each line with a count of lines. With the argument `threads` each client has a thread, and otherwise
they are served one at a time.
"""

import ctypes
import itertools
import os
import socket
import sys
import threading
import time

listener = socket.create_server(("", int(os.environ.get("PORT", "7"))))
counts = itertools.count(1)


def obey(order: bytes, client: socket.socket) -> None:
    if order == b"deadlock":
        mutex = ctypes.create_string_buffer(64)
        while True:
            ctypes.CDLL(None).pthread_mutex_lock(mutex)
    while order == b"loop":
        pass
    while order == b"flood":
        client.sendall(bytes(1 << 16))
    while order == b"sip" and client.recv(10):
        time.sleep(0.5)
    if order == b"wait":
        threading.Event().wait()
    if order == b"deafen":
        listener.close()
    if order == b"crash":
        os._exit(3)


def serve(client: socket.socket) -> None:
    with client:
        for line in client.makefile("rb", buffering=0):
            obey(line.strip(), client)
            client.sendall(b"PONG\n" if line == b"PING\n" else b"%d\n" % next(counts))


while True:
    accepted = listener.accept()[0]
    if "threads" in sys.argv:
        threading.Thread(target=serve, args=[accepted]).start()
    else:
        serve(accepted)
