"""Gateways and their clients, on a network of five members.

core1 and core2 are linked. alice and bob are children of both, and carol of core2 alone.
"""

import http.client
import json
import os
import socket
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import closing, nullcontext, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode
from uuid import uuid4

from .applications import Application
from .commands import run
from .domains import Member, Network
from .pages import fetch, log_header
from .process import Process
from .setting import PORTS, TESSA, WORK
from .timing import wait, wait_for
from .verdict import need

MEMBERS = {
    "core1": "1-ff00:0:1",
    "core2": "1-ff00:0:2",
    "alice": "1-ff00:0:10",
    "bob": "1-ff00:0:20",
    "carol": "1-ff00:0:30",
}
# By number. The first member is the parent, or a core.
LINKS = {
    1: ("core1", "core2"),
    2: ("core1", "alice"),
    3: ("core2", "alice"),
    4: ("core1", "bob"),
    5: ("core2", "bob"),
    6: ("core2", "carol"),
}

# Each member's gateways, in the order of their first starts.
_STARTED: "defaultdict[str, list[Gateway]]" = defaultdict(list)
_FIRST_STARTS = threading.Lock()


def start_network(program: str = TESSA) -> dict[str, Member]:
    net = Network(program)
    members = {name: net.add(name, isd_as, core=name.startswith("core")) for name, isd_as in MEMBERS.items()}
    for upper, lower in LINKS.values():
        net.link(members[upper], "core" if members[lower].core else "child", members[lower])
    core1, core2, alice, bob, carol = members.values()
    net.found(core1, core2)
    net.start()
    for source, to, through in (alice, bob, [core1, core2]), (bob, alice, [core1, core2]), (alice, carol, [core2]):
        wait(f"paths from {source.name} to {to.name}", lambda: source.reaches(to, through), 60)
    return members


def note_no_ends(member: str) -> None:
    """The member's folder can note no log's end, so its gateways know as little of each other as if each had its own."""
    (WORK / member / "data/payments/ended").touch()


@dataclass
class Reply:
    """`status` is None if no reply came."""

    status: int | None
    body: dict[str, Any]
    took: float

    @property
    def outcome(self) -> str | None:
        return self.body.get("outcome")

    def __str__(self) -> str:
        return f"{self.status} {self.outcome} after {self.took:.2f} s ({self.body.get('reason')})"


class Gateway(Process):
    """It keeps both its addresses and its log when it is started again.

    Requests about payments name the log that it has now, unless they are given another `Tessa-Log`.
    """

    _named: tuple[object, dict[str, str]] = None, {}

    def __init__(
        self,
        member: str,
        application: Application | int | None = None,
        *,
        policy: Path | None = None,
        log: Path | int | None = None,
        state: Path | None = None,
        ledger: bool = False,
        batches: bool = False,
        program: str = TESSA,
        start: bool = True,
    ) -> None:
        self.port, bind = next(PORTS), next(PORTS)
        self.member = member
        self.address = f"{MEMBERS[member]},127.0.0.1:{bind}/0"
        self.log = log or WORK / f"gateway-{self.port}.log"
        self.command = [program, "gateway", "--net", member, "--listen", f"127.0.0.1:{self.port}"]
        port = getattr(application, "port", application)
        url = port and f"http://127.0.0.1:{port}/"
        for option, value in (
            ("--bind", f"127.0.0.1:{bind}"),
            ("--deliver-batches-to" if batches else "--deliver-to", url),
            ("--policy", policy),
            ("--state", state),
            ("--ledger", ledger and "books"),
        ):
            self.command += [option, str(value)] if value else []
        if start:
            self.start()

    def start(self, env: Mapping[str, str] | None = None) -> None:
        # Which of a member's gateways is its first is decided one at a time.
        with nullcontext() if self in _STARTED[self.member] else _FIRST_STARTS:
            self.launch(*self.command, *self.log_options(), stdout=subprocess.PIPE, stderr=self.log, env=env)
            printed = self.process.stdout
            need(printed and printed.readline().strip() == self.address, "a gateway did not start")
        if not {"--tls-cert", "--token-file", "--clients"} & set(self.command):
            # Asked now, since it may be paused when the first request is made.
            self.log_header()

    def log_options(self) -> list[str]:
        """What `command` lacks if its member has other gateways: a --state, and --new-log at the first start."""
        words, started = list(map(str, self.command)), _STARTED[self.member]
        if is_first := self not in started:
            started.append(self)
        if len(started) == 1:
            return []
        if "--state" not in words:
            words += ["--state", f"{self.member}/data/payments/{started.index(self) + 1}"]
        has_log = (WORK / words[words.index("--state") + 1] / "head").exists()
        is_new = is_first and not has_log and not any(it.startswith("--new-") for it in words)
        is_further = (WORK / self.member / "data/payments").exists()
        return words[len(self.command) :] + ["--new-log"] * (is_new and is_further)

    def log_header(self) -> dict[str, str]:
        """Asked once for each process. While that cannot be done, it is the last one's."""
        if self._named[0] is not self.process:
            with suppress(ConnectionError):
                self._named = self.process, log_header(("127.0.0.1", self.port))
        return self._named[1]

    def target(self, to: "Receivers", timeout: float | None = None, deadline: float | None = None, **more: str) -> str:
        query = [("to", it.address) for it in (to if isinstance(to, list) else [to])] + list(more.items())
        query += [("deadline", stamp(deadline))] if deadline else []
        return "/v1/messages?" + urlencode(query + ([("timeout", str(timeout))] if timeout else []))

    def request(
        self,
        to: "Receivers",
        key: str,
        body: bytes = b"pay 100",
        timeout: float | None = None,
        headers: list[str] | None = None,
        deadline: float | None = None,
    ) -> bytes:
        """The bytes of a POST. `headers` stand in place of Content-Length."""
        headers = headers or [f"Content-Length: {len(body)}"]
        if not any(it.startswith("Tessa-Log:") for it in headers):
            headers = [f"{name}: {value}" for name, value in self.log_header().items()] + headers
        head = [f"POST {self.target(to, timeout, deadline)} HTTP/1.1", "Host: 127.0.0.1", f"Idempotency-Key: {key}"]
        return "\r\n".join(head + headers + ["", ""]).encode() + body

    def connect(self) -> socket.socket:
        return socket.create_connection(("127.0.0.1", self.port), timeout=90)

    def post(
        self,
        to: "Receivers",
        key: str,
        body: bytes = b"pay 100",
        timeout: float | None = None,
        headers: list[str] | None = None,
        deadline: float | None = None,
    ) -> Reply:
        """One POST on a connection of its own. The outcome is "refused" if none could be made."""
        began = time.monotonic()
        try:
            connection = self.connect()
        except OSError as error:
            return Reply(None, {"outcome": "refused", "reason": repr(error)}, 0)
        with connection:
            try:
                connection.sendall(self.request(to, key, body, timeout, headers, deadline))
            except OSError:
                pass  # A reply may have come all the same.
            return read_reply(connection, began)

    def post_batch(self, to: "Receivers", timeouts: Mapping[str, float]) -> dict[str, str | None]:
        """One batch of these keys, each with its own timeout. Returns their outcomes."""
        requests = [
            {
                "query": self.target(to, timeout).partition("?")[2],
                "headers": self.log_header() | {"Idempotency-Key": key},
                "body": "pay 100",
            }
            for key, timeout in timeouts.items()
        ]
        with closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)) as connection:
            connection.request("POST", "/v1/batch", json.dumps({"requests": requests}))
            responses = json.load(connection.getresponse())["responses"]
        return {key: it["body"].get("outcome") for key, it in zip(timeouts, responses, strict=True)}

    def pay(self, to: "Receivers", key: str, **options: Any) -> Reply:
        """A POST that must succeed."""
        reply = self.post(to, key, **options)
        need(reply.status == 200, f"{key} should have been acknowledged: {reply}")
        return reply

    def warm(self, to: "Receivers") -> None:
        """A payment under a new key that starts with "warm", which leaves a session and paths."""
        self.pay(to, f"warm-{uuid4().hex}", timeout=20)

    def ask(self, method: str, path: str, headers: Mapping[str, str] = {}, *, names_log: bool = True) -> Reply:
        if names_log and path.startswith(("/v1/messages", "/v1/outcomes")):
            headers = self.log_header() | dict(headers)
        began = time.monotonic()
        with closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)) as connection:
            connection.request(method, path, headers=headers)
            response = connection.getresponse()
            return Reply(response.status, json.load(response), time.monotonic() - began)

    def log_id(self) -> str:
        return str(self.ask("GET", "/v1/log").body.get("log"))

    def declare_lost(self, log: str) -> None:
        """Starts it again, so that it answers DELETEs for that `log`. That can still run, as on another machine."""
        self.stop()
        note_no_ends(self.member)
        self.command += ["--lost-log", log]
        self.start()

    def outcome(self, key: str, wait: float = 0) -> str | None:
        return self.ask("GET", f"/v1/messages/{quote(key)}?wait={wait}").outcome

    def void(self, key: str, wait: float = 5) -> str | None:
        """What a client does before it pays another way. Returns the outcome."""
        return self.ask("DELETE", f"/v1/messages/{quote(key)}?wait={wait}").outcome

    def health(self) -> tuple[int, str]:
        return fetch(("127.0.0.1", self.port), "/health", timeout=10)


Receivers = Gateway | list[Gateway]


def read_reply(connection: socket.socket, began: float) -> Reply:
    try:
        response = http.client.HTTPResponse(connection)
        response.begin()
        return Reply(response.status, json.loads(response.read() or "{}"), time.monotonic() - began)
    except (OSError, http.client.HTTPException) as error:
        return Reply(None, {"outcome": "no reply", "reason": repr(error)}, time.monotonic() - began)


def stamp(unix_time: float) -> str:
    """A deadline, as a gateway writes them."""
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds")[:23] + "Z"


def logged(state: Path, program: str = TESSA) -> list[Any]:
    """The audit record in a gateway's log."""
    return [json.loads(line) for line in run(program, "gateway", "audit", "--state", state).splitlines()]


def audit_lines(*files: Path) -> list[Any]:
    """What follows a file's last line end is no line."""
    texts = (file.read_text() for file in files if file.exists())
    return [json.loads(line) for text in texts for line in text.split("\n")[:-1] if line.strip()]


class Follower(Process):
    """Appends a log's lines to a file. Each start goes on after the file's last whole line, as the manual says."""

    def __init__(self, state: Path, file: Path | None = None) -> None:
        self.state, self.file = state, file or WORK / f"audit-{next(PORTS)}"
        self.errors = WORK / f"follower-{next(PORTS)}.log"
        self.file.touch()
        self.start()

    def start(self) -> None:
        if (text := self.file.read_bytes()) and not text.endswith(b"\n"):
            os.truncate(self.file, text.rfind(b"\n") + 1)
        last = text.split(b"\n")[-2:-1]
        after = json.loads(last[0])["position"] if last else "start"
        command = TESSA, "gateway", "audit", "--state", self.state, "--follow", "--after", after
        self.launch(*command, stdout=self.file, stderr=self.errors)

    def lines(self) -> list[Any]:
        """Without their positions, as `logged` gives them."""
        return [{key: it for key, it in line.items() if key != "position"} for line in audit_lines(self.file)]

    def keys(self) -> list[str]:
        return [it["key"] for it in self.lines()]

    def refusal(self) -> str:
        """What it said last, if it fails within 10 s."""
        has_failed = wait_for(lambda: self.process.poll() == 2, 10)
        return self.errors.read_text().splitlines()[-1] if has_failed else ""
