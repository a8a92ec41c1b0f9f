"""A store that speaks the load's share of Redis's protocol, and keeps its values in files.

Some keys have a file each, and the rest share a large one. Each write of a file of the first kind
is also reported to a server outside, whose address is in the arguments, on one connection that must never break.
"""

import os
import socket
import sys
import threading

from resp import serve

SLOT, OWN_FILE_EVERY = 260, 4
os.mkdir("/tmp/keys")
large = os.open("/tmp/large", os.O_RDWR | os.O_CREAT)
outside = socket.create_connection((sys.argv[1], int(sys.argv[2])))


def place(key):
    number = int(key[4:]) + 1 if key.startswith(b"key:") else 0
    return None if number % OWN_FILE_EVERY == 0 else SLOT * number


def get(key):
    if (at := place(key)) is not None:
        slot = os.pread(large, SLOT, at)
        return slot[4 : 4 + int.from_bytes(slot[:4], "little")] or None
    try:
        with open(b"/tmp/keys/" + key, "rb") as file:
            return file.read()
    except FileNotFoundError:
        return None


def put(key, value):
    if (at := place(key)) is not None:
        return os.pwrite(large, len(value).to_bytes(4, "little") + value, at)
    with open(b"/tmp/keys/new-" + key, "wb") as file:
        file.write(value)
    os.rename(b"/tmp/keys/new-" + key, b"/tmp/keys/" + key)
    report()


reports, reporting = 0, threading.Lock()


def report():
    global reports
    with reporting:
        outside.sendall(b"%d\n" % reports)
        reports += 1


def check_echoes():
    try:
        for number, line in enumerate(outside.makefile("rb")):
            assert int(line) == number
    finally:
        os.abort()


def converse(connection):
    with connection:
        serve(connection, get, put)


threading.Thread(target=check_echoes).start()
listener = socket.create_server(("0.0.0.0", 6379))
while True:
    threading.Thread(target=converse, args=[listener.accept()[0]]).start()
