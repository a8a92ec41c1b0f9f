"""The load's share of Redis's protocol, over any way of keeping values."""

import socket


def bulk(value):
    return b"$-1\r\n" if value is None else b"$%d\r\n%s\r\n" % (len(value), value)


def answer(words, get, put):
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


def serve(connection, get, put):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream = connection.makefile("rb")
    while count := stream.readline():
        words = [stream.read(int(stream.readline()[1:]) + 2)[:-2] for _ in range(int(count[1:]))]
        connection.sendall(answer(words, get, put))
