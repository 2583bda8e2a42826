"""The operator's pages of a router, replica or gateway."""

import http.client
import json
import re
from contextlib import closing, suppress
from typing import Any
from uuid import uuid4

# As `ip:port`, or as sockets take it.
Address = str | tuple[str, int]


def log_header(address: Address, timeout: float = 10) -> dict[str, str]:
    """The header that names a gateway's log. Release 0.3 has no log."""
    status, text = fetch(address, "/v1/log", timeout=timeout)
    return {"Tessa-Log": json.loads(text)["log"]} if status == 200 else {}


def new_payment(address: Address, timeout: float = 10) -> dict[str, str]:
    """The headers that make a POST to that gateway a payment of its own."""
    return {"Idempotency-Key": uuid4().hex} | log_header(address, timeout)


def fetch(address: Address, path: str, body: str | None = None, timeout: float = 2) -> tuple[int, str]:
    """The status and text of a GET, or with a body of a POST."""
    host = address if isinstance(address, str) else "%s:%d" % address
    with closing(http.client.HTTPConnection(host, timeout=timeout)) as connection:
        method, headers = ("GET", {}) if body is None else ("POST", new_payment(address, timeout))
        connection.request(method, "/" + path.removeprefix("/"), body, headers)
        response = connection.getresponse()
        return response.status, response.read().decode().strip()


def get(address: Address, path: str, timeout: float = 2) -> str:
    """The text is empty if the page does not come."""
    with suppress(OSError, http.client.HTTPException):
        return fetch(address, path, timeout=timeout)[1]
    return ""


class Pages:
    pages: Address

    def page(self, path: str, timeout: float = 2, address: Address | None = None) -> str:
        return get(address or self.pages, path, timeout)

    def health(self) -> str:
        return self.page("health")

    def is_ok(self) -> bool:
        return self.health() == "ok"

    def status(self) -> Any:
        return json.loads(self.page("status") or "{}")

    def metric(self, series: str) -> float:
        """The sum of the series that match this regular expression, with whatever labels follow it."""
        return sum(map(float, re.findall(rf"^{series}(?:{{.*}})? (\S+)$", self.page("metrics"), re.M)))

    def state(self, interface: int) -> str | None:
        """A router's `up`, `down` or `unknown`."""
        return next((it["state"] for it in self.status().get("interfaces", []) if it["id"] == interface), None)
