"""caller.py DATABASE LISTENER: writes random tokens for ever, each once to a list in Redis and once in a datagram.

It keeps one connection and never tries again, so a reset ends it. A visitor to port 7000 stops it, and gets
every token that it remembers writing.
"""

import os
import select
import socket
import sys

database = socket.create_connection((sys.argv[1], 6379)).makefile("rwb")
datagrams = socket.socket(type=socket.SOCK_DGRAM)
visitors = socket.create_server(("0.0.0.0", 7000))
tokens = []

while not select.select([visitors], [], [], 0.005)[0]:
    tokens.append(os.urandom(8).hex().encode())
    datagrams.sendto(tokens[-1], (socket.gethostbyname(sys.argv[2]), 7001))
    database.write(b"RPUSH tokens %s\r\n" % tokens[-1])
    database.flush()
    assert database.readline() == b":%d\r\n" % len(tokens)

with visitors.accept()[0] as visitor:
    visitor.sendall(b"\n".join(tokens))
