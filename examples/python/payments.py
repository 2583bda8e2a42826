"""Sends and receives payments through `tessa gateway`, with the standard library alone.

    payments.py receive GATEWAY LISTEN LEDGER
    payments.py pay GATEWAY LISTEN ADDRESS FILE...

GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. A file's name, less
its extension, is the payment's reference. The receiver books each reference once, so the payer may
send a payment again whatever became of it. A payment is a pacs.008 or a pacs.009, and its answer a
pacs.002. All else is refused. The payer keeps what it sends in $HOME/.payments-sent, and sends no
other payment to that member under the same reference.
"""

import json
import os
import re
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import Empty, Queue
from typing import NoReturn, TextIO
from urllib.parse import urlencode
from xml.etree.ElementTree import Element, ParseError, TreeBuilder, XMLParser, fromstring

REFERENCE = re.compile(r"[A-Za-z0-9-]{1,35}")
PACS = "urn:iso:std:iso:20022:tech:xsd:pacs."
ANSWER = (
    f'<Document xmlns="{PACS}002.001.10"><FIToFIPmtStsRpt>'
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


class NoDoctype(TreeBuilder):
    def doctype(self, *_: object) -> None:
        raise ValueError("a DOCTYPE could define entities")


def document(body: bytes, *numbers: str) -> Element | None:
    """Its root, if all of it is well formed and it is a pacs of one of these numbers."""
    try:
        root = fromstring(body, XMLParser(target=NoDoctype()))
    except (ParseError, LookupError, ValueError):
        return None
    return root if root.tag.startswith(tuple(f"{{{PACS}{it}." for it in numbers)) else None


def transactions(body: bytes) -> int:
    """Only a payment has any. Two members may use one reference, so only the document tells."""
    root = document(body, "008", "009")
    return 0 if root is None else len(root.findall(".//{*}CdtTrfTxInf"))


def texts(body: bytes, *names: str) -> set[str]:
    """What the elements of these names say, in a payment or an answer."""
    root = document(body, "002", "008", "009")
    found = [] if root is None else [it for name in names for it in root.findall(f".//{{*}}{name}")]
    return {(it.text or "").strip() for it in found}


def has_status(answer: bytes, *codes: str) -> bool:
    return not texts(answer, "GrpSts", "TxSts").isdisjoint(codes)


def is_final(answer: bytes, payment: bytes) -> bool:
    """Whether it says settled or rejected, and not of another message with this reference."""
    named = texts(answer, "OrgnlMsgId")
    is_ours = not named or not named.isdisjoint(texts(payment, "MsgId"))
    return is_ours and has_status(answer, "ACSC", "ACCC", "RJCT")


class Server(ThreadingHTTPServer):
    # The gateway makes this many POSTs at once.
    request_queue_size = 1024


def log(line: str, stream: TextIO | None = sys.stderr) -> None:
    """A log that cannot be written must stop no payment. `print` would fail again at the exit."""
    # One that was closed at the start has left its descriptor to a connection or a ledger's entry.
    if stream is not None:
        with suppress(OSError):
            os.write(stream.fileno(), f"{line}\n".encode())


def fail(why: str) -> NoReturn:
    log(why)
    sys.exit(1)


def member(address: str) -> str:
    return address.partition(",")[0]


def member_numbers(address: str) -> tuple[int, int]:
    """An ISD-AS has many spellings, such as 1-ff00:0:20 and 1-FF00:0000:0020."""
    isd, _, asn = member(address).partition("-")
    groups = [f"{int(it, 16):04x}" for it in asn.split(":")]
    return int(isd), int("".join(groups), 16) if ":" in asn else int(asn)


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
        log(f"{reference}: unknown: {error}")
        return "unknown"
    finally:
        connection.close()
    if 400 <= response.status < 500:
        raise ValueError(reply["reason"])
    if reply["outcome"] != "acknowledged":
        log(f"{reference}: {reply['outcome']}: {reply['reason']}")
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


def create_folder(folder: Path) -> None:
    folder.mkdir(exist_ok=True)
    sync(folder.parent)


def save(entry: Path, payment: Message) -> bool:
    """Makes the entry whole, unless another thread has. Returns whether that was in time."""
    with tempfile.NamedTemporaryFile(dir=entry.parent, prefix=".") as draft:
        draft.write(payment.body)
        draft.flush()
        os.fsync(draft.fileno())
        # Its sender may have given it up while it waited, in a socket or for the disk. So the check
        # comes last, just before the step that books it.
        if datetime.now(UTC) > payment.deadline:
            return False
        with suppress(FileExistsError):
            os.link(draft.name, entry)
    return True


def book(entry: Path, payment: Message) -> int:
    """Saves a payment durably, unless it has been saved before. Returns a status."""
    # A repeat needs no room on the disk.
    if entry.exists():
        log(f"{entry} exists already")
    elif not save(entry, payment):
        return 408
    if entry.read_bytes() != payment.body:
        return 409
    sync(entry.parent)
    return 204


def receive(gateway: str, address: str, ledger: Path) -> None:
    def take(payment: Message) -> int:
        if not transactions(payment.body):
            return 422
        status = book(ledger / f"{member(payment.sender)} {payment.reference}", payment)
        if status != 204:
            return status
        answer = ANSWER.format(payment.reference).encode()
        reply = (gateway, payment.sender, payment.reference, answer)
        threading.Thread(target=send, args=reply).start()
        return 204

    create_folder(ledger)
    server = listen(address, take)
    log("ready", sys.stdout)
    server.serve_forever()


def reserve(to: str, payments: dict[str, bytes]) -> None:
    """An answer may bear only the reference, so no two payments may share one, even in two runs."""
    sent, (isd, asn) = Path.home() / ".payments-sent", member_numbers(to)
    entries = {reference: sent / f"{isd}-{asn} {reference}" for reference in payments}
    never = datetime.max.replace(tzinfo=UTC)
    create_folder(sent)
    # Known references come first, so that a run which is refused uses up no new one.
    for reference, entry in sorted(entries.items(), key=lambda it: not it[1].exists()):
        if book(entry, Message(to, reference, never, payments[reference])) != 204:
            fail(f"{reference}: another payment has this reference, in {entry}; nothing was sent")


def settle(gateway: str, to: str, reference: str, body: bytes, answers: Queue[bytes]) -> bytes:
    """Sends a payment until the receiver has acknowledged it, and its final answer has come."""
    give_up, is_acknowledged = time.monotonic() + GIVE_UP_S, False
    while time.monotonic() < give_up:
        is_acknowledged |= send(gateway, to, reference, body) == "acknowledged"
        # Until then, an answer may be that of an earlier payment with this reference.
        if is_acknowledged:
            with suppress(Empty):
                return answers.get(timeout=5)
        else:
            time.sleep(0.5)
    safe = (datetime.now(UTC) + TIMEOUT + LATENESS).isoformat()
    fail(f"{reference}: no answer; after {safe}, ask the receiver about it")


def pay(gateway: str, address: str, to: str, files: list[Path]) -> None:
    answers: dict[str, Queue[bytes]] = {file.stem: Queue() for file in files}
    if len(answers) < len(files) or not all(map(REFERENCE.fullmatch, answers)):
        fail("each file needs a name of its own, of up to 35 letters, digits and hyphens")
    payments = {file.stem: file.read_bytes() for file in files}
    for reference, body in payments.items():
        # Of several, one answer might settle only some.
        if transactions(body) != 1:
            why = "not a well-formed pacs.008 or pacs.009 of one transaction"
            fail(f"{reference}: {why}; nothing was sent")
    try:
        reserve(to, payments)
    except (OSError, ValueError) as error:
        fail(f"cannot record a payment to {to}: {error}; nothing was sent")

    def take(answer: Message) -> int:
        # This program books nothing that it receives, so it must not acknowledge a payment.
        if document(answer.body, "002") is None:
            return 422
        if member_numbers(answer.sender) != member_numbers(to) or answer.reference not in answers:
            return 404
        if is_final(answer.body, payments[answer.reference]):
            answers[answer.reference].put(answer.body)
        return 204

    threading.Thread(target=listen(address, take).serve_forever, daemon=True).start()
    rejected = []
    for reference, body in payments.items():
        answer = settle(gateway, to, reference, body, answers[reference])
        log(f"{reference}: {answer.decode(errors='replace')}", sys.stdout)
        if has_status(answer, "RJCT"):
            rejected.append(reference)
    if rejected:
        fail(f"rejected: {' '.join(rejected)}")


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
