"""An application that is fast enough for a load, and the books against which outcomes are judged."""

import asyncio
import json
import multiprocessing
import re
import socket
import sqlite3
import ssl
from collections import Counter, defaultdict
from contextlib import nullcontext

from .setting import BIN, PORTS, WORK

# Each key's outcomes with their deadlines, in the order in which replies gave them.
Told = dict[str, list[tuple[str, str]]]


async def read_message(reader: asyncio.StreamReader) -> tuple[list[str], dict[str, str], bytes]:
    """The first line's words, the headers and the body of a request or a reply."""
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value for name, _, value in (it.partition(": ") for it in lines)}
    return first.split(), headers, await reader.readexactly(int(headers.get("content-length", 0)))


class Bank:
    """A process that books each POST after `pause` seconds. With a ledger, it runs the manual's own SQL."""

    def __init__(
        self, ledger: bool = False, pause: float = 0, workers: int | None = None, tls: ssl.SSLContext | None = None
    ) -> None:
        self.tls = tls
        self.workers = asyncio.Semaphore(workers) if workers else nullcontext()
        self.port, self.has_ledger, self.pause = next(PORTS), ledger, pause
        self.file = WORK / f"books-{self.port}"
        self.file.touch()
        self.overtaken = multiprocessing.Value("i")
        self.largest_batch = multiprocessing.Value("i")
        with socket.create_server(("127.0.0.1", self.port), backlog=4096) as listener:
            multiprocessing.Process(target=lambda: asyncio.run(self.serve(listener)), daemon=True).start()

    async def serve(self, listener: socket.socket) -> None:
        self.books, self.database = self.file.open("a", buffering=1), sqlite3.connect(":memory:")
        if self.has_ledger:
            manual = (BIN / "checkout" / "docs/reference/gateway.md").read_text()
            statements = re.sub("--.*", "", manual.split("```sql")[1].split("```")[0]).split(";")
            create, self.insert, self.book, self.void, self.select, _ = statements
            self.database.execute(create)
        await (await asyncio.start_server(self.converse, sock=listener, backlog=4096, ssl=self.tls)).serve_forever()

    async def converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                (method, *_), headers, body = await read_message(reader)
                if method == "POST" and self.pause:
                    async with self.workers:
                        await asyncio.sleep(self.pause)
                if "tessa-from" in headers:
                    said = "".join(f"{name}: {value}\r\n" for name, value in self.decide(method, headers).items())
                    writer.write(f"HTTP/1.1 204 X\r\n{said}\r\n".encode())
                else:
                    text = self.decide_batch(body) if method == "POST" else ""
                    writer.write(f"HTTP/1.1 200 X\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
        except (OSError, EOFError):
            writer.close()

    def decide_batch(self, body: bytes) -> str:
        requests = json.loads(body)["requests"]
        self.largest_batch.value = max(self.largest_batch.value, len(requests))
        responses = [{"id": it["id"], "status": 204, "headers": self.decide("POST", it["headers"])} for it in requests]
        return json.dumps({"responses": responses[::-1]})

    def decide(self, method: str, headers: dict[str, str]) -> dict[str, str]:
        """Returns the reply's headers."""
        key = headers["idempotency-key"]
        if not self.has_ledger:
            # Only a ledger is told which try it has, so this booking stands for the earliest.
            print(key, 0, file=self.books)
            return {}
        values: dict[str, str | None] = {
            "member": headers["tessa-from"].partition(",")[0],
            "key": key,
            "name": headers.get("tessa-to"),
            "outcome": "acknowledged",
        }
        values |= {"deadline": headers["tessa-deadline"], "fingerprint": headers.get("tessa-fingerprint")}
        self.database.execute(self.insert, values)
        if self.database.execute(self.book if method == "POST" else self.void, values).rowcount and method == "POST":
            print(key, values["deadline"], file=self.books)
        (outcome,) = self.database.execute(self.select, values).fetchone()
        self.overtaken.value += (method, outcome) == ("POST", "not_sent")
        return {"Tessa-Outcome": outcome}

    def booked(self) -> dict[str, list[str]]:
        """The deadlines of each key's bookings."""
        bookings = defaultdict(list)
        for key, deadline in map(str.split, self.file.read_text().split("\n")[:-1]):
            bookings[key].append(deadline)
        return dict(bookings)

    def flaws(self, told: Told) -> list[str]:
        booked, found = self.booked(), defaultdict[str, list[str]](list)
        for key, deadlines in booked.items():
            found["booked twice"] += [key] * (len(deadlines) > 1)
        for key, replies in told.items():
            outcomes = [outcome for outcome, _ in replies]
            voided = max((deadline for outcome, deadline in replies if outcome == "not_sent"), default="")
            found["a false acknowledged"] += [key] * ("acknowledged" in outcomes and key not in booked)
            found["a false not_sent"] += [key] * any(it <= voided for it in booked.get(key, []))
            found["a false rejected"] += [key] * ("rejected" in outcomes)
            since = outcomes[outcomes.index("acknowledged") :] if "acknowledged" in outcomes else []
            found["a final outcome changed"] += [key] * (outcomes[-1] != "acknowledged" and bool(since))
        return [f"{flaw}: {len(keys)}, as {keys[0]} {told.get(keys[0])}" for flaw, keys in found.items() if keys]


def last_outcomes(told: Told) -> Counter[str]:
    return Counter(replies[-1][0] for replies in told.values())
