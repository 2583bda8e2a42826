"""Sends and receives payments through `tessa gateway`, with the standard library alone.

    payments.py receive GATEWAY LISTEN LEDGER
    payments.py pay GATEWAY LISTEN ADDRESS FILE...

GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. A file's name, less
its extension, is the payment's reference. The receiver books each reference once, so the payer may
send a payment again whatever became of it. An answer is a pacs.002, and all else is a payment.
"""

import io
import json
import os
import re
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import Empty, Queue
from urllib.parse import urlencode
from xml.etree.ElementTree import ParseError, iterparse

REFERENCE = re.compile(r"[A-Za-z0-9-]{1,35}")
PACS_002 = "urn:iso:std:iso:20022:tech:xsd:pacs.002."
ANSWER = (
    f'<Document xmlns="{PACS_002}001.10"><FIToFIPmtStsRpt>'
    "<TxInfAndSts><OrgnlEndToEndId>{}</OrgnlEndToEndId><TxSts>ACSC</TxSts></TxInfAndSts>"
    "</FIToFIPmtStsRpt></Document>"
)
GIVE_UP_S = 60
TIMEOUT = timedelta(seconds=5)
# No message is handed over later than this after its deadline.
LATENESS = timedelta(seconds=2)


@dataclass(frozen=True)
class Message:
    sender: str
    reference: str
    deadline: datetime
    body: bytes

    def is_answer(self) -> bool:
        """Two members may use one reference, so only the document tells."""
        try:
            _, root = next(iterparse(io.BytesIO(self.body), ["start"]))
        except (ParseError, LookupError, ValueError):
            return False
        return str(root.tag).startswith("{" + PACS_002)


class Server(ThreadingHTTPServer):
    # The gateway makes this many POSTs at once.
    request_queue_size = 1024


def member(address: str) -> str:
    return address.partition(",")[0]


def send(gateway: str, to: str, reference: str, body: bytes) -> str:
    """Returns acknowledged, not_sent or unknown."""
    connection = HTTPConnection(gateway, timeout=10)
    headers = {"Content-Type": "application/xml", "Idempotency-Key": reference}
    # Unlike a timeout, this holds however long the request takes to reach the gateway.
    query = urlencode({"to": to, "deadline": (datetime.now(UTC) + TIMEOUT).isoformat()})
    try:
        connection.request("POST", "/v1/messages?" + query, body, headers)
        response = connection.getresponse()
        reply = json.load(response)
    except (OSError, HTTPException) as error:
        # With no reply from the gateway, the message may have left.
        print(f"{reference}: unknown: {error}", file=sys.stderr)
        return "unknown"
    finally:
        connection.close()
    if 400 <= response.status < 500:
        raise ValueError(reply["reason"])
    if reply["outcome"] != "acknowledged":
        print(f"{reference}: {reply['outcome']}: {reply['reason']}", file=sys.stderr)
    return str(reply["outcome"])


def listen(address: str, take: Callable[[Message], int]) -> ThreadingHTTPServer:
    """`take` returns an HTTP status. Only a 2xx acknowledges the message."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            length = int(self.headers["Content-Length"] or 0)
            message = Message(
                self.headers["Tessa-From"],
                self.headers["Idempotency-Key"] or "",
                datetime.fromisoformat(self.headers["Tessa-Deadline"]),
                self.rfile.read(length),
            )
            is_valid = len(message.body) == length and REFERENCE.fullmatch(message.reference)
            self.send_response_only(take(message) if is_valid else 400)
            self.end_headers()

    host, _, port = address.rpartition(":")
    return Server((host, int(port)), Handler)


def sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def book(entry: Path, payment: Message) -> int:
    """Saves a payment whole and durably, unless it has been saved before. Returns a status."""
    with tempfile.NamedTemporaryFile(dir=entry.parent, prefix=".") as draft:
        draft.write(payment.body)
        draft.flush()
        os.fsync(draft.fileno())
        # Its sender may have given it up while it waited, in a socket or for the disk. So the check
        # comes last, just before the step that books it.
        if datetime.now(UTC) > payment.deadline:
            return 408
        try:
            os.link(draft.name, entry)
        except FileExistsError:
            print(f"{entry.name} is booked already", file=sys.stderr)
            if entry.read_bytes() != payment.body:
                return 409
    sync(entry.parent)
    return 204


def receive(gateway: str, address: str, ledger: Path) -> None:
    def take(payment: Message) -> int:
        if payment.is_answer():
            return 422
        status = book(ledger / f"{member(payment.sender)} {payment.reference}", payment)
        if status != 204:
            return status
        answer = ANSWER.format(payment.reference).encode()
        reply = (gateway, payment.sender, payment.reference, answer)
        threading.Thread(target=send, args=reply).start()
        return 204

    ledger.mkdir(exist_ok=True)
    sync(ledger.parent)
    server = listen(address, take)
    print("ready", flush=True)
    server.serve_forever()


def pay(gateway: str, address: str, to: str, files: list[Path]) -> None:
    answers: dict[str, Queue[bytes]] = {file.stem: Queue() for file in files}
    if len(answers) < len(files) or not all(map(REFERENCE.fullmatch, answers)):
        sys.exit("each file needs a name of its own, of up to 35 letters, digits and hyphens")

    def take(answer: Message) -> int:
        # This program keeps no ledger, so it must not acknowledge a payment.
        if not answer.is_answer():
            return 422
        if member(answer.sender) != member(to) or answer.reference not in answers:
            return 404
        answers[answer.reference].put(answer.body)
        return 204

    threading.Thread(target=listen(address, take).serve_forever, daemon=True).start()
    for file in files:
        give_up = time.monotonic() + GIVE_UP_S
        while True:
            outcome = send(gateway, to, file.stem, file.read_bytes())
            try:
                answer = answers[file.stem].get(timeout=5 if outcome == "acknowledged" else 0.5)
                break
            except Empty:
                if time.monotonic() > give_up:
                    safe = (datetime.now(UTC) + TIMEOUT + LATENESS).isoformat()
                    sys.exit(f"{file.stem}: no answer; after {safe}, ask the receiver about it")
        print(f"{file.stem}: {answer.decode()}", flush=True)


def main() -> None:
    match sys.argv[1:]:
        case ["receive", gateway, address, ledger]:
            receive(gateway, address, Path(ledger))
        case ["pay", gateway, address, to, *files] if files:
            pay(gateway, address, to, [Path(file) for file in files])
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
