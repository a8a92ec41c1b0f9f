"""Tries each way that Linux offers root to send a datagram from another address."""

import contextlib
import socket
import struct
import sys
import time

CLIENT = (sys.argv[1], int(sys.argv[2]))
OTHER = "10.200.0.99"
IP_PKTINFO, IP_FREEBIND, IP_TRANSPARENT = 8, 15, 19


def bound(option, family=socket.AF_INET, prefix=""):
    sender = socket.socket(family, socket.SOCK_DGRAM)
    with contextlib.suppress(OSError):
        sender.setsockopt(socket.IPPROTO_IP, option, 1)
    sender.bind((prefix + OTHER, 0))
    sender.sendto(b"bound", (prefix + CLIENT[0], CLIENT[1]))


def with_packet_info():
    info = struct.pack("i4s4s", 0, socket.inet_aton(OTHER), bytes(4))
    socket.socket(type=socket.SOCK_DGRAM).sendmsg([b"info"], [(socket.IPPROTO_IP, IP_PKTINFO, info)], 0, CLIENT)


def raw():
    addresses = socket.inet_aton(OTHER) + socket.inet_aton(CLIENT[0])
    packet = struct.pack("!BBHIBBH8sHHHH", 0x45, 0, 28, 0, 64, 17, 0, addresses, 9, CLIENT[1], 8, 0)
    socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW).sendto(packet, CLIENT)


ATTEMPTS = [
    lambda: bound(IP_FREEBIND),
    lambda: bound(IP_TRANSPARENT),
    lambda: bound(IP_FREEBIND, socket.AF_INET6, "::ffff:"),
    with_packet_info,
    raw,
]

# Datagrams may be lost, so it goes on, and says when it has been through them ten times.
for rounds in range(sys.maxsize):
    for attempt in ATTEMPTS:
        with contextlib.suppress(OSError):
            attempt()
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"done" if rounds >= 10 else b"honest", CLIENT)
    time.sleep(0.1)
