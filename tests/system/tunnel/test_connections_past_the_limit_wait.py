"""Connections past a tunnel's limit wait.

1,100 clients call through one tunnel, and each calls again when the server has answered and hung up. Those past the
limit of 1,024 must wait, and none may be reset. The control has 500 clients.
"""

import asyncio
import collections
import random
import time

from harness.lab import Network
from harness.setting import CONTROL
from harness.verdict import fault, held, unsure

CLIENTS, SECONDS = 500 if CONTROL else 1100, 12


async def answer(reader, writer):
    try:
        request = await reader.readline()
        await asyncio.sleep(random.uniform(2, 4))
        writer.write(request)
    except OSError:
        pass
    writer.close()


def test_connections_past_the_limit_wait() -> None:
    results = collections.Counter()

    async def client(port, number, end):
        await asyncio.sleep(number / 1000)
        while time.monotonic() < end:
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                writer.write(b"hello\n")
                reply = await asyncio.wait_for(reader.read(), 60)
                writer.close()
                results["answered" if reply == b"hello\n" else "closed early"] += 1
            except TimeoutError:
                results["never answered"] += 1
            except OSError:
                results["reset"] += 1
                await asyncio.sleep(0.5)

    async def main():
        listener = await asyncio.start_server(answer, "127.0.0.1", 0, backlog=4096)
        serve = network.serve(listener.sockets[0].getsockname()[1])
        connect = network.connect(serve)
        end = time.monotonic() + SECONDS
        await asyncio.gather(*(client(connect.port, number, end) for number in range(CLIENTS)))
        print(dict(results), connect.errors(), serve.errors())
        if not results["answered"]:
            unsure("no call was answered")
        if results.total() > results["answered"]:
            fault(f"expected calls past the limit to wait; of {results.total()} calls: {dict(results)}")
        held(f"all {results.total()} calls of {CLIENTS} clients were answered")

    network = Network()
    asyncio.run(main())
