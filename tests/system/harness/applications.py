"""What a gateway delivers to: an application that records it, or one of the examples."""

import json
import select
import socket
import subprocess
import sys
import threading
import time
from base64 import b64decode
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from io import BufferedReader

from .process import Process
from .setting import BIN, PORTS, WORK
from .tcp import accept_all
from .timing import sleep_until_wall
from .verdict import need


@dataclass
class Delivery:
    """Times are Unix seconds: `at` for the head, and `whole_at` for the body's last byte."""

    headers: dict[str, str]
    at: float
    body: bytearray = field(default_factory=bytearray)
    whole_at: float | None = None
    has_ended: bool = False
    answer: bytes = b""

    @property
    def key(self) -> str | None:
        return self.headers.get("idempotency-key")

    @property
    def deadline(self) -> float:
        return datetime.fromisoformat(self.headers["tessa-deadline"]).timestamp()


class Application:
    """Records what it is POSTed. `answer` may take its time and set the reply's body, and returns the status.

    It is also asked about the gateway's probes, which have no key.
    """

    def __init__(self, answer: Callable[[Delivery], int] = lambda delivery: 204) -> None:
        self.port, self.answer = next(PORTS), answer
        self.deliveries: list[Delivery] = []
        self.listener = socket.create_server(("127.0.0.1", self.port), backlog=1024)
        accept_all(self.listener, self.converse)

    def got(self, key: str) -> Delivery | None:
        return next((it for it in self.deliveries if it.key == key), None)

    def has(self, key: str) -> bool:
        """Whether all of that message has come."""
        return any(it.key == key and it.whole_at for it in self.deliveries)

    def converse(self, connection: socket.socket) -> None:
        with connection.makefile("rb") as stream:
            while first := stream.readline():
                lines = iter(lambda: stream.readline().decode().strip(), "")
                headers = {name.lower(): value for name, _, value in (it.partition(": ") for it in lines)}
                delivery = Delivery({"content-length": "0"} | headers, time.time())
                self.deliveries += [] if first.startswith(b"OPTIONS ") else [delivery]
                self.serve(connection, stream, delivery)

    def serve(self, connection: socket.socket, stream: BufferedReader, delivery: Delivery) -> None:
        if self.read_body(stream, delivery):
            self.reply(connection, self.answer(delivery), delivery.answer)

    def read_body(self, stream: BufferedReader, delivery: Delivery) -> float | None:
        length = int(delivery.headers["content-length"])
        try:
            while len(delivery.body) < length and (more := stream.read1(length - len(delivery.body))):
                delivery.body += more
            if len(delivery.body) == length:
                delivery.whole_at = time.time()
        finally:
            delivery.has_ended = True
        return delivery.whole_at

    def reply(self, connection: socket.socket, status: int, body: bytes = b"") -> None:
        connection.sendall(f"HTTP/1.1 {status} X\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)


class BatchApplication(Application):
    """The same behind --deliver-batches-to. Each message of a batch is a delivery too, and status 0 leaves it out."""

    def __init__(self, answer: Callable[[Delivery], int] = lambda delivery: 204) -> None:
        self.batches: list[list[Delivery]] = []
        super().__init__(answer)

    def serve(self, connection: socket.socket, stream: BufferedReader, delivery: Delivery) -> None:
        if "content-type" not in delivery.headers:
            super().serve(connection, stream, delivery)
        elif whole_at := self.read_body(stream, delivery):
            each = {}
            for it in json.loads(delivery.body)["requests"]:
                body = it["body"].encode() if "body" in it else b64decode(it["base64"])
                each[it["id"]] = Delivery(it["headers"], delivery.at, bytearray(body), whole_at, has_ended=True)
            self.deliveries += each.values()
            self.batches.append(list(each.values()))
            responses = [{"id": id, "status": self.answer(it)} for id, it in each.items()]
            responses = [it for it in responses if it["status"]]
            self.reply(connection, 200, json.dumps({"responses": responses}).encode())


class Workers:
    """An application's `answer`: four workers that take payments in the order of arrival, 20 ms each."""

    def __init__(self) -> None:
        self.lock, self.free_at = threading.Lock(), [0.0] * 4

    def __call__(self, delivery: Delivery) -> int:
        with self.lock:
            done = max(self.free_at.pop(0), time.time()) + 0.02
            self.free_at.append(done)
        sleep_until_wall(done)
        return 204


def judge_outcome(outcome: str | None, application: Application, key: str) -> tuple[bool, str]:
    """What `judge` takes. The outcome must be final, and agree with what the application has."""
    has_it = application.has(key)
    words = f"the outcome is {outcome}, and the application {'has' if has_it else 'never got'} the payment"
    return outcome != ("acknowledged" if has_it else "not_sent"), words


def example(language: str, *arguments: object) -> "subprocess.Popen[str]":
    """Starts one of the examples. A receiver is ready when this returns, and so is a new ledger."""
    folder, started = BIN / "checkout" / "examples", Process()
    program = {
        "python": [sys.executable, str(folder / "python" / "payments.py")],
        "java": ["java", "-XX:+UseSerialGC", "-XX:-UsePerfData", str(folder / "java" / "Payments.java")],
    }
    log = WORK / f"{language}-{next(PORTS)}.log"
    started.launch(*program[language], *arguments, stdout=subprocess.PIPE, stderr=log)
    if arguments[0] == "init":
        need(started.process.wait(60) == 0, f"the {language} example made no ledger")
    if arguments[0] == "receive" and (printed := started.process.stdout):
        need(select.select([printed], [], [], 60)[0] and printed.readline(), f"the {language} receiver did not start")
    return started.process
