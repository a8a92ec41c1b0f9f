"""Keeps a log whose every megabyte follows from its number. It takes one command a line, on port 7000."""

import os
import random
import socket

MEGABYTE = 1 << 20
POOL = memoryview(random.Random(1).randbytes(2 * MEGABYTE))
log = os.open("/tmp/log", os.O_RDWR | os.O_CREAT | os.O_APPEND)


def megabyte(number):
    return POOL[number * 101 % MEGABYTE :][:MEGABYTE]


def append(number):
    return os.write(log, megabyte(int(number))) == MEGABYTE


def check(number):
    return os.pread(log, MEGABYTE, int(number) * MEGABYTE) == megabyte(int(number)).tobytes()


def poke(path, offset):
    with open(path, "r+b", buffering=0) as file:
        before = os.pread(file.fileno(), 3, int(offset) - 1)
        os.pwrite(file.fileno(), b"!", int(offset))
        os.fsync(file.fileno())
        return os.pread(file.fileno(), 3, int(offset) - 1) == before[:1] + b"!" + before[2:]


client = socket.create_server(("", 7000)).accept()[0]
client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
for line in client.makefile():
    command, *arguments = line.split()
    try:
        answer = globals()[command](*arguments)
    except OSError as error:
        answer = error.strerror
    client.sendall(f"{answer}\n".encode())
