"""Takes a block from each client. Then it either sends that block over and over, or checks that the client does."""

import socket
import sys

BLOCK = int(sys.argv[1])
listener = socket.create_server(("0.0.0.0", 7000))
while True:
    with listener.accept()[0] as client, client.makefile("rb") as stream:
        way, block = stream.read(1), stream.read(BLOCK)
        try:
            while way == b"d":
                client.sendall(block)
            blocks = 0
            while stream.read(BLOCK) == block and block:
                blocks += 1
            client.sendall(blocks.to_bytes(8, "little"))
        except ConnectionError:
            pass
