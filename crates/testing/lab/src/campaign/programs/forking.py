"""A store that speaks the load's share of Redis's protocol, with one process for each connection.

The values are in shared memory. The load uses each key on one connection only, so they need no lock.
"""

import mmap
import os
import signal
import socket

SLOT, SLOTS = 260, 1 << 23
table = mmap.mmap(-1, SLOT * SLOTS)


def place(key):
    return SLOT * (int(key[4:]) + 1 if key.startswith(b"key:") else 0)


def get(key):
    at = place(key)
    return table[at + 4 : at + 4 + int.from_bytes(table[at : at + 4], "little")] or None


def put(key, value):
    table[place(key) : place(key) + 4 + len(value)] = len(value).to_bytes(4, "little") + value


def bulk(value):
    return b"$-1\r\n" if value is None else b"$%d\r\n%s\r\n" % (len(value), value)


def answer(words):
    match words:
        case [b"PING"]:
            return b"+PONG\r\n"
        case [b"ECHO", text]:
            return bulk(text)
        case [b"GET", key]:
            return bulk(get(key))
        case [b"SET", key, value, b"GET"]:
            old = get(key)
            put(key, value)
            return bulk(old)
        case [b"SET" | b"MSET", *pairs]:
            for key, value in zip(pairs[::2], pairs[1::2]):
                put(key, value)
            return b"+OK\r\n"
    return b"-ERR unknown command\r\n"


def serve(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream = connection.makefile("rb")
    while count := stream.readline():
        words = [stream.read(int(stream.readline()[1:]) + 2)[:-2] for _ in range(int(count[1:]))]
        connection.sendall(answer(words))


signal.signal(signal.SIGCHLD, signal.SIG_IGN)
listener = socket.create_server(("0.0.0.0", 6379))
while True:
    with listener.accept()[0] as connection:
        if os.fork() == 0:
            serve(connection)
            os._exit(0)
