"""A client that loads a gateway, and notes every outcome that it is told."""

import asyncio
import gc
import json
import resource
import time
from collections import defaultdict
from contextlib import suppress

from bank import read_message

BODY = bytes(2425)


class Payer:
    def __init__(self, gateway, to):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.gateway, self.to, self.log = gateway, to, gateway.log_id()
        self.idle, self.told, self.probe = [], defaultdict(list), None
        self.answers = {}
        # A collection would stop this process for longer than the gateway takes.
        gc.disable()

    async def before_a_repeat(self):
        """Waits a moment, and until the gateway listens. If each repeat tried for itself, they would swamp this process."""

        async def probe():
            while True:
                await asyncio.sleep(0.2)
                with suppress(OSError):
                    return self.idle.append(await asyncio.open_connection("127.0.0.1", self.gateway.port))

        if not self.probe or self.probe.done():
            self.probe = asyncio.create_task(probe())
        await self.probe

    async def ask(self, method, target, key, body=b"", log=None):
        """The status, which is None if no reply came, and the outcome."""
        head = f"{method} {target} HTTP/1.1\r\nHost: localhost\r\nTessa-Log: {log or self.log}\r\n"
        head += f"Idempotency-Key: {key}\r\nContent-Length: {len(body)}\r\n\r\n"
        while self.idle and self.idle[-1][0].at_eof():
            self.idle.pop()[1].close()
        writer = None
        try:
            reader, writer = (
                self.idle.pop() if self.idle else await asyncio.open_connection("127.0.0.1", self.gateway.port)
            )
            writer.write(head.encode() + body)
            (_, status, *_), _, text = await read_message(reader)
        except (OSError, EOFError):
            if writer:
                writer.close()
            return None, None
        self.idle.append((reader, writer))
        reply = json.loads(text)
        if reply.get("answer"):
            self.answers[key] = reply["answer"]
        if "outcome" in reply:
            self.told[key].append((reply["outcome"], reply.get("deadline", "9")))
        return int(status), reply.get("outcome")

    async def post(self, key, body=BODY, log=None, **terms):
        return await self.ask("POST", self.gateway.target(self.to, **terms), key, body, log)

    async def get(self, key, wait=0):
        return await self.ask("GET", f"/v1/messages/{key}?wait={wait}", key)

    async def void(self, key, log=None, wait=5):
        receivers = self.gateway.target(self.to).partition("?")[2]
        return await self.ask("DELETE", f"/v1/messages/{key}?{receivers}&wait={wait}", key, log=log)


async def at_rate(rate, keys, pay):
    """Starts `pay` for so many keys a second, and returns their tasks."""
    began, tasks = time.monotonic(), {}
    for number, key in enumerate(keys):
        await asyncio.sleep(began + number / rate - time.monotonic())
        tasks[key] = asyncio.create_task(pay(key))
    return tasks


async def for_each(keys, ask, at_once=64):
    """The result of `ask` for each key."""
    todo, results = iter(list(keys)), {}

    async def work():
        for key in todo:
            results[key] = await ask(key)

    await asyncio.gather(*(work() for _ in range(at_once)))
    return results


def numbered(count, prefix="payment"):
    return [f"{prefix}-{number}" for number in range(count)]
