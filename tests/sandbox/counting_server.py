"""Answers each line with the number of lines that all clients have sent, and the line's hash."""

import asyncio
import hashlib
import itertools

counter = itertools.count(1)


async def serve(reader, writer):
    while line := await reader.readline():
        digest = await asyncio.to_thread(lambda: hashlib.sha256(line).hexdigest())
        writer.write(f"{next(counter)} {digest}\n".encode())
        await writer.drain()
    writer.close()


async def main():
    server = await asyncio.start_server(serve, "0.0.0.0", 7000)
    await server.serve_forever()


asyncio.run(main())
