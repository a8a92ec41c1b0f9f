"""Keeps a log whose every megabyte follows from its number. It takes one command a line, on port 7000."""

import glob
import mmap
import os
import random
import socket
import time

MEGABYTE = 1 << 20
POOL = memoryview(random.Random(1).randbytes(2 * MEGABYTE))
log = os.open("/tmp/log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
mappings = {}


def megabyte(number):
    return POOL[number * 101 % MEGABYTE :][:MEGABYTE]


def append(number):
    return os.write(log, megabyte(int(number))) == MEGABYTE


def check(number):
    return os.pread(log, MEGABYTE, int(number) * MEGABYTE) == megabyte(int(number)).tobytes()


def plain_megabyte(number):
    """It takes next to no room in a replica's log."""
    return b"entry %9d\n" % int(number) * (MEGABYTE // 16)


def append_plain(number):
    return os.write(log, plain_megabyte(number)) == MEGABYTE


def check_plain(number):
    return os.pread(log, MEGABYTE, int(number) * MEGABYTE) == plain_megabyte(number)


def read_byte(path, offset):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), 1, int(offset))[0]


def read_some_file():
    """A small system file that no node's store has, and seldom the same one twice."""
    paths = glob.glob("/etc/pam.d/*")
    return read_byte(paths[time.time_ns() // 1000 % len(paths)], 0) > 0


def mapped_byte(path, offset):
    if path not in mappings:
        with open(path, "rb") as file:
            mappings[path] = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    return mappings[path][int(offset)]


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
