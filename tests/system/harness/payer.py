"""A client that loads a gateway, and notes every outcome that it is told."""

import asyncio
import gc
import json
import time
from base64 import b64encode
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from typing import Any, TypeVar

from .bank import Told, read_message
from .gateways import Gateway, Receivers
from .process import allow_many_files

BODY = bytes(2425)
T = TypeVar("T")
# The status, which is None if no reply came, and the outcome.
Result = tuple[int | None, str | None]


class Payer:
    def __init__(self, gateway: Gateway, to: Receivers) -> None:
        allow_many_files()
        self.gateway, self.to, self.log = gateway, to, gateway.log_id()
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.told: Told = defaultdict(list)
        self.probe: asyncio.Task[None] | None = None
        self.answers: dict[str, Any] = {}
        # A collection would stop this process for longer than the gateway takes.
        gc.disable()

    async def before_a_repeat(self) -> None:
        """Waits a moment, and until the gateway listens. If each repeat tried for itself, they would swamp this process."""

        async def probe() -> None:
            while True:
                await asyncio.sleep(0.2)
                with suppress(OSError):
                    return self.idle.append(await asyncio.open_connection("127.0.0.1", self.gateway.port))

        if not self.probe or self.probe.done():
            self.probe = asyncio.create_task(probe())
        await self.probe

    async def ask(self, method: str, target: str, key: str, body: bytes = b"", log: str | None = None) -> Result:
        return self.note(key, *await self.exchange(method, target, key, body, log))

    async def exchange(
        self, method: str, target: str, key: str, body: bytes, log: str | None = None
    ) -> tuple[int | None, dict[str, Any]]:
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
            return None, {}
        self.idle.append((reader, writer))
        return int(status), json.loads(text)

    def note(self, key: str, status: int | None, reply: dict[str, Any]) -> Result:
        if reply.get("answer"):
            self.answers[key] = reply["answer"]
        if "outcome" in reply:
            self.told[key].append((reply["outcome"], reply.get("deadline", "9")))
        return status, reply.get("outcome")

    async def post(self, key: str, body: bytes = BODY, log: str | None = None, **terms: Any) -> Result:
        return await self.ask("POST", self.gateway.target(self.to, **terms), key, body, log)

    async def post_batch(self, keys: list[str], **terms: Any) -> dict[str, Result]:
        query, text = self.gateway.target(self.to, **terms).partition("?")[2], b64encode(BODY).decode()
        each = ({"Idempotency-Key": key, "Tessa-Log": self.log} for key in keys)
        batch = {"requests": [{"query": query, "headers": headers, "base64": text} for headers in each]}
        status, reply = await self.exchange("POST", "/v1/batch", keys[0], json.dumps(batch).encode())
        responses = reply.get("responses") or [{"status": status, "body": reply}] * len(keys)
        return {key: self.note(key, it["status"], it["body"]) for key, it in zip(keys, responses, strict=True)}

    async def get(self, key: str, wait: float = 0) -> Result:
        return await self.ask("GET", f"/v1/messages/{key}?wait={wait}", key)

    async def void(self, key: str, log: str | None = None, wait: float = 5) -> Result:
        receivers = self.gateway.target(self.to).partition("?")[2]
        return await self.ask("DELETE", f"/v1/messages/{key}?{receivers}&wait={wait}", key, log=log)


async def at_rate(
    rate: float, keys: Iterable[str], pay: Callable[[str], Coroutine[Any, Any, T]]
) -> dict[str, asyncio.Task[T]]:
    """Starts `pay` for so many keys a second, and returns their tasks."""
    began, tasks = time.monotonic(), {}
    for number, key in enumerate(keys):
        await asyncio.sleep(began + number / rate - time.monotonic())
        tasks[key] = asyncio.create_task(pay(key))
    return tasks


async def for_each(keys: Iterable[str], ask: Callable[[str], Awaitable[T]], at_once: int = 64) -> dict[str, T]:
    """The result of `ask` for each key."""
    todo, results = iter(list(keys)), {}

    async def work() -> None:
        for key in todo:
            results[key] = await ask(key)

    await asyncio.gather(*(work() for _ in range(at_once)))
    return results


def numbered(count: int, prefix: str = "payment") -> list[str]:
    return [f"{prefix}-{number}" for number in range(count)]
