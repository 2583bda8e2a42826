"""The two sides of `tessa gateway`: a program that POSTs to it, and one that it POSTs to."""

import contextlib
import hashlib
import http.client
import json
import threading
import time
from collections.abc import Callable, Iterator
from datetime import datetime
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import urlencode

from audit.record import Booking

_DAWDLE_S = 4
_PATIENCE_S = 40
_STATUS = {"audit/fail": HTTPStatus.INTERNAL_SERVER_ERROR, "audit/reject": HTTPStatus.CONFLICT}


def digest(body: bytes) -> str:
    return f"sha256:{hashlib.sha256(body).hexdigest()}"


def log_header(listen: str) -> dict[str, str]:
    return {"Tessa-Log": ask(listen, "GET", "/v1/log", {})[1].get("log", "")}


def post(
    listen: str, body: bytes, headers: dict[str, str], query: list[tuple[str, str]]
) -> tuple[int, dict[str, Any]]:
    return ask(listen, "POST", f"/v1/messages?{urlencode(query)}", headers, body)


def ask(
    listen: str, method: str, target: str, headers: dict[str, str], body: bytes | None = None
) -> tuple[int, dict[str, Any]]:
    """The reply's status and body; status 0 if there was none."""
    with contextlib.closing(http.client.HTTPConnection(listen, timeout=_PATIENCE_S)) as connection:
        try:
            connection.request(method, target, body, headers)
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"reason": repr(error)}


def seconds(rfc3339: str) -> float:
    return datetime.fromisoformat(rfc3339).timestamp()


class _Server(ThreadingHTTPServer):
    request_queue_size = 128


@contextlib.contextmanager
def application(book: Callable[[Booking], None]) -> Iterator[str]:
    """Yields its URL. It does as a message's `Content-Type` says, and books only whole ones.

    A booking has its sender's Tessa address, and as its instance the path that was POSTed to.
    """

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self) -> None:
            with contextlib.suppress(ConnectionError):
                super().handle()

        def do_POST(self) -> None:
            at, length = time.time(), int(self.headers.get("Content-Length", 0))
            body, kind = self.rfile.read(length), self.headers.get("Content-Type", "")
            if len(body) < length:
                self.close_connection = True
                return
            status = _STATUS.get(kind, HTTPStatus.OK)
            key, sender = self.headers.get("Idempotency-Key", ""), self.headers["Tessa-From"]
            deadline = seconds(self.headers["Tessa-Deadline"])
            book(Booking(key, digest(body), sender, self.path[1:], at, deadline, kind, int(status)))
            time.sleep(_DAWDLE_S if "dawdle" in kind else 0)
            self.send_response_only(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

    with _Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}/"
        finally:
            server.shutdown()
