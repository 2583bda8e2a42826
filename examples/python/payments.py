"""Sends and receives payments through `tessa gateway`, with the standard library alone.

    payments.py init LEDGER
    payments.py receive LISTEN LEDGER
    payments.py pay GATEWAY ADDRESS FILE...
    payments.py batch GATEWAY ADDRESS FILE...

GATEWAY is the gateway's --listen, and LISTEN the HOST:PORT of its --deliver-to. Give the receiver's
gateway --ledger. A payment is a pacs.008 or a pacs.009, and its key is its file's name, less the
extension. Its answer is a pacs.002, which comes back in the gateway's reply. The payer keeps
KEY.sent beside each payment, which makes it safe to run again. `batch` is `pay` with many payments
in each request. The receiver takes batches too, if its gateway has --deliver-batches-to.
"""

import fcntl
import json
import os
import re
import sys
import time
from base64 import b64decode, b64encode
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime
from email.message import Message as Headers
from hashlib import md5, sha256
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import get_ident
from typing import Any, TextIO
from urllib.parse import urlencode
from uuid import UUID
from xml.etree.ElementTree import Element, ParseError, TreeBuilder, XMLParser, fromstring
from xml.sax.saxutils import escape

KEY = re.compile(r"[A-Za-z0-9-]{1,64}")
ISO = "urn:iso:std:iso:20022:tech:xsd:"
KINDS = "008", "009"
# A status report gives these back, with "Orgnl" before each.
IDS = "MsgId", "InstrId", "EndToEndId", "TxId", "UETR"
FINAL = "ACSC", "ACCC", "RJCT"
# A line of KEY.sent: a log, a deadline, and then the payment's digest and its receiver.
SENT = re.compile(r"([0-9a-f]{32}) (\S{24}) (.+)")
# The longest that a gateway offers a message.
PATIENCE_S = 60
# A batch may have 500 payments and 16 MiB.
PER_BATCH = 100
# The statuses give a gateway without --ledger the same outcomes. 429 is "not taken".
STATUS = {"acknowledged": 200, "rejected": 422, "conflict": 409, "not_sent": 429, "": 429}


class NoLog(OSError):
    pass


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
    """The final status in the entries that name no other payment, or else in the group's."""
    groups = report.findall(".//{*}OrgnlGrpInfAndSts")
    ids = {f"Orgnl{it}": ("", text(payment, it) or "NOTPROVIDED") for it in IDS}

    def is_ours(entry: Element) -> bool:
        return all(text(entry, name) in values for name, values in ids.items())

    ours = list(filter(is_ours, groups))
    entries = filter(is_ours, report.findall(".//{*}TxInfAndSts"))
    found = [text(it, "TxSts") for it in entries if ours or not groups or text(it, "OrgnlMsgId")]
    found = found if any(found) else [text(it, "GrpSts") for it in ours]
    final = [it for it in found if it in FINAL]
    # A report that both settles and rejects it says nothing.
    return final[0] if len({it == "RJCT" for it in final}) == 1 else ""


def stamp(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds")[:23] + "Z"


def log(line: str, stream: TextIO = sys.stderr) -> None:
    """A log that is full or closed must stop no payment. `print` would fail again at the exit."""
    with suppress(OSError, AttributeError):
        os.write(stream.fileno(), f"{line}\n".encode())


def sync(path: Path) -> Path:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
    return path


def read(path: Path) -> bytes | None:
    """None only if there is no such file. `exists` would take some errors for that too."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def noted(note: Path) -> list[tuple[str, ...]]:
    lines = [SENT.fullmatch(it) for it in (read(note) or b"").decode(errors="replace").splitlines()]
    if not all(lines):
        raise OSError(f"{note} is damaged, and its payment may have been made")
    return [it.groups() for it in lines if it]


def ask(
    gateway: str, method: str, path: str, headers: dict[str, str], body: bytes | None = None
) -> tuple[int, dict[str, Any]]:
    try:
        with closing(HTTPConnection(gateway, timeout=PATIENCE_S + 10)) as connection:
            connection.request(method, f"/v1/{path}", body, headers)
            response = connection.getresponse()
            return response.status, json.load(response)
    except (OSError, HTTPException, ValueError) as error:
        return 504, {"outcome": "unknown", "reason": str(error)}


def terms_of(to: str, body: bytes) -> str:
    return f"{sha256(body).hexdigest()} {to}"


def begin(gateway: str, terms: str, note: Path) -> str:
    """Notes a payment on the disk before its first POST. Returns its deadline, if that is new."""
    new_deadline, give_up = "", time.monotonic() + PATIENCE_S
    while terms not in (it[2] for it in noted(note)):
        status, reply = ask(gateway, "GET", "log", {})
        if "log" in reply:
            new_deadline = stamp(time.time() + PATIENCE_S)
            with note.open("ab") as file:
                file.write(f"{reply['log']} {new_deadline} {terms}\n".encode())
        elif status < 500 or time.monotonic() > give_up:
            raise NoLog(f"the gateway names no log, so nothing was sent in this run: {reply}")
        else:
            time.sleep(0.5)
    sync(sync(note).parent)
    return new_deadline


def headers_of(note: Path) -> dict[str, str]:
    log_id = noted(note)[0][0]
    return {"Content-Type": "application/xml", "Idempotency-Key": note.stem, "Tessa-Log": log_id}


def send_batch(gateway: str, to: str, bodies: dict[Path, bytes]) -> dict[Path, dict[str, Any]]:
    """Returns the verdicts that came whole. `send` asks for the rest."""
    requests = []
    for note, body in bodies.items():
        try:
            begin(gateway, terms_of(to, body), note)
        except OSError:  # `send` tells of it for each key, beside the earlier batches' verdicts.
            return {}
        query, text = urlencode({"to": to, "deadline": noted(note)[0][1]}), b64encode(body).decode()
        requests.append({"query": query, "headers": headers_of(note), "base64": text})
    batch = json.dumps({"requests": requests}).encode()
    _, reply = ask(gateway, "POST", "batch", {"Content-Type": "application/json"}, batch)
    return {
        note: it["body"]
        for note, it in zip(bodies, reply.get("responses", []), strict=False)
        if it["status"] in (200, 424) and "missing" not in (it["body"]["answer"] or {})
    }


def send(gateway: str, to: str, note: Path, body: bytes) -> dict[str, Any]:
    """Repeats the request until its reply is final.

    Every run begins with the log and the deadline of the first. So a gateway that has another log
    (421), or has forgotten the key (404), says so and does not take it for a new payment.
    """
    key, terms, give_up = note.stem, terms_of(to, body), time.monotonic() + PATIENCE_S
    try:
        new_deadline = begin(gateway, terms, note)
    except NoLog as error:
        return {"reason": str(error)}
    lines, headers = noted(note), headers_of(note)
    deadline = lines[0][1]
    while True:
        query = urlencode({"to": to, "deadline": deadline})
        status, reply = ask(gateway, "POST", f"messages?{query}", headers, body)
        # If the log is declared lost the ledger can tell, unless the key had other terms too.
        if status == 421 and all(it[2] == terms for it in lines):
            status, reply = ask(gateway, "DELETE", f"messages/{key}?{query}", headers)
        is_final = status < 500 and reply.get("outcome") != "unknown"
        # A repeat asks again for an answer that has not got through.
        is_final &= (reply.get("answer") or {}).get("missing") != "undelivered"
        # A load balancer has a 503 of its own.
        is_not_sent = status == 503 and reply.get("outcome") == "not_sent"
        if is_final or (is_not_sent and new_deadline == deadline) or time.monotonic() > give_up:
            return reply
        time.sleep(0.5)
        # An earlier try was not sent, as after a restart. Only a later deadline opens another.
        new_deadline = stamp(time.time() + PATIENCE_S) if is_not_sent else ""
        deadline = new_deadline or deadline


def draft(entry: Path, content: bytes) -> Path:
    path = entry.with_name(f".draft {entry.name}")
    path.write_bytes(content)
    return sync(path)


def decide(entry: Path, headers: Headers, body: bytes | None) -> str:
    """Books, rejects or voids, unless the key is decided. Nothing else gives an outcome.

    `entry` is the payment. `row` has its highest void or "rejected", and its fingerprint.
    `paid_to` has the name that was paid, unless an address was.
    """
    folder, row = entry.parent, entry.with_name(f".{entry.name}")
    deadline, fingerprint = headers["Tessa-Deadline"], headers["Tessa-Fingerprint"] or ""
    paid_to, name = entry.with_name(f".to {entry.name}"), (headers["Tessa-To"] or "").encode()
    state, _, decided_as = (read(row) or b"").decode().partition(" ")
    booked = read(entry)
    if booked is None and state != "rejected" and state < deadline:
        decided_as = fingerprint
        if name != (read(paid_to) or b""):
            draft(entry, name).replace(paid_to)
        if body is None:
            state = deadline
        elif transactions(document(body, *KINDS)):  # A bank's own checks belong here.
            booked = body
        else:
            state = "rejected"
        draft(entry, f"{state} {decided_as}".encode()).replace(row)
        if booked is not None:
            sync(folder)
            ready = draft(entry, booked)
            # A sender with no keys may be told that it has not come, once this time has passed.
            if datetime.now(UTC) > datetime.fromisoformat(headers["Tessa-Act-By"] or deadline):
                ready.unlink()
                return ""
            ready.replace(entry)
    sync(folder)
    if booked is None and state != "rejected":
        return "not_sent"
    if fingerprint and decided_as and fingerprint != decided_as:
        return "conflict"
    if name and (read(paid_to) or name) != name:
        return "conflict"
    if booked is None:
        return "rejected"
    return "acknowledged" if body in (None, booked) else "conflict"


def report_on(entry: Path) -> bytes:
    """The same bytes each time, since the gateway may ask again."""
    payment = document(entry.read_bytes(), *KINDS)
    if not payment.tag:  # Another instance, which reads more encodings, has booked it.
        return b""
    first, *others = payment.findall(".//{*}CdtTrfTxInf")
    group = (
        f"<OrgnlMsgId>{escape(text(payment, 'MsgId'))}</OrgnlMsgId>"
        f"<OrgnlMsgNmId>{escape(payment.tag[len(ISO) + 1 :].partition('}')[0])}</OrgnlMsgNmId>"
    )
    # An entry for each of many transactions would not fit into an answer's 16 KiB.
    status = (
        f"<OrgnlGrpInfAndSts>{group}<GrpSts>ACSC</GrpSts></OrgnlGrpInfAndSts>"
        if others
        else f"<TxInfAndSts><OrgnlGrpInf>{group}</OrgnlGrpInf>"
        f"<OrgnlEndToEndId>{escape(text(first, 'EndToEndId'))}</OrgnlEndToEndId>"
        "<TxSts>ACSC</TxSts></TxInfAndSts>"
    )
    return (
        f'<Document xmlns="{ISO}pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr>'
        f"<MsgId>{UUID(bytes=md5(entry.name.encode()).digest(), version=3).hex}</MsgId>"
        f"<CreDtTm>{stamp(entry.stat().st_mtime)}</CreDtTm></GrpHdr>"
        f"{status}</FIToFIPmtStsRpt></Document>"
    ).encode()


def init(ledger: Path) -> None:
    """Only this makes a ledger. An empty one, in place of the real one, would void booked keys."""
    ledger.mkdir(exist_ok=True)
    if any(it.name != "lost+found" for it in ledger.iterdir()):
        sys.exit(f"{ledger} is not empty")
    (ledger / ".lock").touch()
    sync(sync(ledger).absolute().parent)


def receive(address: str, ledger: Path) -> None:
    try:
        locks = os.open(ledger / ".lock", os.O_WRONLY)
    except FileNotFoundError:
        sys.exit(f"{ledger} holds no ledger. Is its disk mounted? `init` makes a new one")
    holders: dict[int, int] = {}

    @contextmanager
    def turn(name: str) -> Iterator[None]:
        """Each key has a byte of .lock, so that an instance which hangs holds up only its own."""
        byte, give_up = int.from_bytes(sha256(name.encode()).digest()[:7]), time.monotonic() + 1
        try:
            while True:
                # The system's lock keeps out only other processes.
                if holders.setdefault(byte, get_ident()) == get_ident():
                    with suppress(BlockingIOError, PermissionError):
                        fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
                        break
                if time.monotonic() > give_up:
                    raise TimeoutError(f"another request is still deciding {name}")
                time.sleep(0.01)
            yield
        finally:
            if holders.get(byte) == get_ident():
                fcntl.lockf(locks, fcntl.LOCK_UN, 1, byte)
                del holders[byte]

    def take(headers: Headers, body: bytes | None) -> tuple[str, bytes]:
        """A void has no body. Returns an outcome, or "" for "not taken", and the answer.

        After an error there is no reply, since the key may be booked.
        """
        sender, key = headers["Tessa-From"], headers["Idempotency-Key"]
        # Some servers, as Java's, take a tab for a blank. Such a key could pass for another.
        if not key or " " in key or "\t" in key:
            return "not_sent" if body is None else "rejected", b""
        name = key if KEY.fullmatch(key) else f"_{sha256(key.encode('latin-1')).hexdigest()}"
        entry = ledger / f"{sender.partition(',')[0]} {name}"
        with turn(entry.name):
            outcome = decide(entry, headers, body)
        return outcome, report_on(entry) if outcome == "acknowledged" else b""

    def take_in_batch(request: dict[str, Any]) -> dict[str, Any]:
        headers = Headers()
        for name, value in request["headers"].items():
            # The server reads the headers of a lone request so, and a key must stay the same key.
            headers[name] = value.encode().decode("latin-1")
        body = request["body"].encode() if "body" in request else b64decode(request["base64"])
        try:
            outcome, answer = take(headers, body)
        except OSError as error:
            log(str(error))
            return {"id": request["id"], "status": 500}
        said = {"Content-Type": "application/xml"} | ({"Tessa-Outcome": outcome} if outcome else {})
        response = {"id": request["id"], "status": STATUS[outcome], "headers": said}
        return response | {"body": answer.decode()}

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(length := int(self.headers["Content-Length"]))
            if len(body) < length:
                self.reply("", b"")
            elif "Tessa-From" in self.headers:
                self.reply(*take(self.headers, body))
            else:
                responses = [take_in_batch(it) for it in json.loads(body)["requests"]]
                self.send_response_only(200)
                self.end_with("application/json", json.dumps({"responses": responses}).encode())

        def do_DELETE(self) -> None:
            self.reply(*take(self.headers, None))

        def reply(self, outcome: str, answer: bytes) -> None:
            self.send_response_only(STATUS[outcome])
            if outcome:
                self.send_header("Tessa-Outcome", outcome)
            self.end_with("application/xml", answer)

        def end_with(self, kind: str, body: bytes) -> None:
            self.send_header("Content-Type", kind)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    # The gateway makes this many POSTs at once.
    ThreadingHTTPServer.request_queue_size = 1024
    host, _, port = address.rpartition(":")
    server = ThreadingHTTPServer((host, int(port)), Handler)
    log("ready", sys.stdout)
    server.serve_forever()


def pay(gateway: str, to: str, files: list[Path], in_batches: bool) -> bool:
    """Returns whether every payment is known to be settled."""
    files = [it for it in files if it.suffix != ".sent"]
    notes = {file.stem: file.with_suffix(".sent") for file in files}
    bodies = {file.stem: file.read_bytes() for file in files}
    if not files or len(bodies) < len(files) or not all(map(KEY.fullmatch, bodies)):
        sys.exit("each file needs a name of its own, of up to 64 letters, digits and hyphens")
    payments = {key: document(body, *KINDS) for key, body in bodies.items()}
    # Of several transactions, one answer might settle only some.
    for key in (key for key, it in payments.items() if len(transactions(it)) != 1):
        sys.exit(f"{key}: not a well-formed pacs.008 or 009 of one transaction; nothing was sent")

    keys, verdicts = list(bodies), dict[Path, dict[str, Any]]()
    for at in range(0, len(keys) if in_batches else 0, PER_BATCH):
        verdicts |= send_batch(
            gateway, to, {notes[it]: bodies[it] for it in keys[at : at + PER_BATCH]}
        )

    def settle(key: str) -> bool:
        reply = verdicts.get(notes[key]) or send(gateway, to, notes[key], bodies[key])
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
    try:
        match sys.argv[1:]:
            case ["init", ledger]:
                init(Path(ledger))
            case ["receive", address, ledger]:
                receive(address, Path(ledger))
            case ["pay" | "batch" as way, gateway, to, *files] if files:
                sys.exit(not pay(gateway, to, [Path(file) for file in files], way == "batch"))
            case _:
                sys.exit(__doc__)
    except OSError as error:
        sys.exit(str(error))
