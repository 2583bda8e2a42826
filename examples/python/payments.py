"""Sends and receives payments through `tessa gateway`, with the standard library alone.

    payments.py receive LISTEN LEDGER
    payments.py pay GATEWAY ADDRESS FILE...

GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. Give the receiver's
gateway --ledger. A payment is a pacs.008 or a pacs.009, and its key is its file's name, less the
extension. Its answer is a pacs.002, which comes back in the gateway's reply.
"""

import fcntl
import json
import os
import re
import sys
import time
from base64 import b64decode
from contextlib import closing, suppress
from datetime import UTC, datetime
from email.message import Message as Headers
from hashlib import md5
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Lock
from typing import Any, TextIO
from urllib.parse import urlencode
from uuid import UUID
from xml.etree.ElementTree import Element, ParseError, TreeBuilder, XMLParser, fromstring
from xml.sax.saxutils import escape

KEY = re.compile(r"[A-Za-z0-9-]{1,35}")
ISO = "urn:iso:std:iso:20022:tech:xsd:"
KINDS = "008", "009"
# A status report gives these back, with "Orgnl" before each.
IDS = "MsgId", "InstrId", "EndToEndId", "TxId", "UETR"
# The longest that a gateway offers a message.
PATIENCE_S = 60
# The statuses give a gateway without --ledger the same outcomes. 408 is "not taken".
STATUS = {"acknowledged": 200, "rejected": 422, "conflict": 409, "not_sent": 408, "": 408}


class NoDoctype(TreeBuilder):
    def doctype(self, *_: object) -> None:
        raise ValueError("a DOCTYPE could define entities")


def document(body: bytes, *numbers: str) -> Element:
    """Its root. That is empty unless all is well formed, and a pacs of one of these numbers."""
    # The parser knows no encodings such as Shift_JIS.
    declared = re.match(rb"<\?xml[^>]*encoding\s*=\s*.([\w.-]+)", body)
    with suppress(ParseError, LookupError, ValueError):
        source = body.decode(declared[1].decode()) if declared else body
        root = fromstring(source, XMLParser(target=NoDoctype()))
        if root.tag.startswith(tuple(f"{{{ISO}pacs.{it}." for it in numbers)):
            return root
    return Element("")


def text(element: Element, name: str) -> str:
    return element.findtext(f".//{{*}}{name}", "").strip()


def transactions(payment: Element) -> list[Element]:
    """There are none unless a status report could name them all."""
    found = payment.findall(".//{*}CdtTrfTxInf")
    ids = [text(payment, "MsgId"), *(text(it, "EndToEndId") for it in found)]
    return found if all(0 < len(it) <= 35 for it in ids) else []


def status_of(payment: Element, report: Element) -> str:
    """By the first entry that names no other payment, or else by the group's."""
    groups = report.findall(".//{*}OrgnlGrpInfAndSts")

    def is_ours(entry: Element) -> bool:
        return all(text(entry, f"Orgnl{it}") in ("", text(payment, it)) for it in IDS)

    ours = list(filter(is_ours, groups))
    entries = filter(is_ours, report.findall(".//{*}TxInfAndSts"))
    found = [text(it, "TxSts") for it in entries if ours or not groups or text(it, "OrgnlMsgId")]
    return next(filter(None, found + [text(it, "GrpSts") for it in ours]), "")


def stamp(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds")[:23] + "Z"


def log(line: str, stream: TextIO = sys.stderr) -> None:
    """A log that is full or closed must stop no payment. `print` would fail again at the exit."""
    with suppress(OSError, AttributeError):
        os.write(stream.fileno(), f"{line}\n".encode())


def send(gateway: str, to: str, key: str, body: bytes) -> dict[str, Any]:
    """Repeats the request until its reply is final. The key makes that safe."""

    def ask(method: str, path: str, body: bytes | None = None) -> tuple[int, dict[str, Any]]:
        with closing(HTTPConnection(gateway, timeout=PATIENCE_S + 10)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, json.load(response)

    headers = {"Content-Type": "application/xml", "Idempotency-Key": key}
    give_up = time.time() + PATIENCE_S
    while True:
        # A restart of the gateway voids a try, and only a later deadline opens another.
        query = urlencode({"to": to, "deadline": stamp(time.time() + PATIENCE_S)})
        try:
            # Another log would not know the key. With this header it refuses the repeat.
            if "Tessa-Log" not in headers:
                if "log" not in (reply := ask("GET", "/v1/log")[1]):
                    return {"reason": f"the gateway names no log, so nothing was sent: {reply}"}
                headers["Tessa-Log"] = reply["log"]
            status, reply = ask("POST", f"/v1/messages?{query}", body)
        except (OSError, HTTPException, ValueError) as error:
            status, reply = 504, {"outcome": "unknown", "reason": str(error)}
        if status < 500 or status == 503 or time.time() > give_up:
            return reply
        time.sleep(0.5)


def sync(path: Path) -> Path:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
    return path


def draft(folder: Path, content: bytes) -> Path:
    (folder / ".draft").write_bytes(content)
    return sync(folder / ".draft")


def decide(entry: Path, headers: Headers, body: bytes | None) -> str:
    """Books or voids. `entry` is the payment, and `row` its highest void and its fingerprint."""
    folder, row = entry.parent, entry.with_name(f".{entry.name}")
    deadline, fingerprint = headers["Tessa-Deadline"], headers["Tessa-Fingerprint"] or ""
    voided, _, booked_as = (row.read_text() if row.exists() else "").partition(" ")
    if not entry.exists() and voided < deadline:
        booked_as = fingerprint
        draft(folder, f"{deadline if body is None else voided} {booked_as}".encode()).replace(row)
        if body is not None:
            ready = draft(sync(folder), body)
            # A sender with no keys may be told that it has not come, once this time has passed.
            if datetime.now(UTC) > datetime.fromisoformat(deadline):
                return ""
            ready.replace(entry)
    sync(folder)
    if not entry.exists():
        return "not_sent"
    is_other = bool(fingerprint and booked_as) and fingerprint != booked_as
    return "conflict" if is_other or body not in (None, entry.read_bytes()) else "acknowledged"


def report_on(entry: Path) -> bytes:
    """The same bytes each time, since the gateway may ask again."""
    payment = document(entry.read_bytes(), *KINDS)
    entries = "".join(
        f"<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>{escape(text(payment, 'MsgId'))}</OrgnlMsgId>"
        f"<OrgnlMsgNmId>{escape(payment.tag[len(ISO) + 1 :].partition('}')[0])}</OrgnlMsgNmId>"
        f"</OrgnlGrpInf><OrgnlEndToEndId>{escape(text(it, 'EndToEndId'))}</OrgnlEndToEndId>"
        "<TxSts>ACSC</TxSts></TxInfAndSts>"
        for it in transactions(payment)
    )
    return (
        f'<Document xmlns="{ISO}pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr>'
        f"<MsgId>{UUID(bytes=md5(entry.name.encode()).digest(), version=3).hex}</MsgId>"
        f"<CreDtTm>{stamp(entry.stat().st_mtime)}</CreDtTm></GrpHdr>"
        f"{entries}</FIToFIPmtStsRpt></Document>"
    ).encode()


def receive(address: str, ledger: Path) -> None:
    def take(headers: Headers, body: bytes | None) -> tuple[str, bytes]:
        """A void has no body. Returns an outcome, or "" for "not taken", and the answer."""
        sender, key = headers["Tessa-From"], headers["Idempotency-Key"] or ""
        # What can never be booked needs no row.
        if body is None and not KEY.fullmatch(key):
            return "not_sent", b""
        if body is not None and not (KEY.fullmatch(key) and transactions(document(body, *KINDS))):
            return "rejected", b""
        entry = ledger / f"{sender.partition(',')[0]} {key}"
        with turn, open(ledger / ".lock", "a") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)
            outcome = decide(entry, headers, body)
        return outcome, report_on(entry) if outcome == "acknowledged" else b""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(length := int(self.headers["Content-Length"]))
            self.reply(*take(self.headers, body) if len(body) == length else ("", b""))

        def do_DELETE(self) -> None:
            self.reply(*take(self.headers, None))

        def reply(self, outcome: str, answer: bytes) -> None:
            self.send_response_only(STATUS[outcome])
            if outcome:
                self.send_header("Tessa-Outcome", outcome)
            self.send_header("Content-Type", "application/xml")
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

    ledger.mkdir(exist_ok=True)
    sync(ledger.parent)
    # The gateway makes this many POSTs at once.
    ThreadingHTTPServer.request_queue_size = 1024
    host, _, port = address.rpartition(":")
    turn, server = Lock(), ThreadingHTTPServer((host, int(port)), Handler)
    log("ready", sys.stdout)
    server.serve_forever()


def pay(gateway: str, to: str, files: list[Path]) -> bool:
    """Returns whether every payment is known to be settled."""
    bodies = {file.stem: file.read_bytes() for file in files}
    if len(bodies) < len(files) or not all(map(KEY.fullmatch, bodies)):
        sys.exit("each file needs a name of its own, of up to 35 letters, digits and hyphens")
    payments = {key: document(body, *KINDS) for key, body in bodies.items()}
    # Of several transactions, one answer might settle only some.
    for key in (key for key, it in payments.items() if len(transactions(it)) != 1):
        sys.exit(f"{key}: not a well-formed pacs.008 or 009 of one transaction; nothing was sent")

    def settle(key: str) -> bool:
        reply = send(gateway, to, key, bodies[key])
        answer = reply.get("answer") or {}
        report = answer.get("body", "").encode() or b64decode(answer.get("base64", ""))
        status = status_of(payments[key], document(report, "002"))
        if reply.get("outcome") != "acknowledged":
            log(f"{key}: {json.dumps(reply)}")
        elif status not in ("ACSC", "ACCC", "RJCT"):
            log(f"{key}: the receiver has it, but no final status came; do not pay again: {answer}")
        else:
            log(f"{key}: {answer.get('body', status)}", sys.stdout)
            return status != "RJCT"
        return False

    unsettled = [key for key in payments if not settle(key)]
    if unsettled:
        log(f"not known to be settled: {' '.join(unsettled)}")
    return not unsettled


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["receive", address, ledger]:
            receive(address, Path(ledger))
        case ["pay", gateway, to, *files] if files:
            sys.exit(not pay(gateway, to, [Path(file) for file in files]))
        case _:
            sys.exit(__doc__)
