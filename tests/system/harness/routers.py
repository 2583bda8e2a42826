"""Real routers with no replicas. Member N is 7-N and lives at 127.0.0.N. Its interface to member M has the number M."""

import base64
import contextlib
import ctypes
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Self

from .folder import Json, interface, write_settings, write_topology
from .pages import Pages
from .process import Process, Sink, daemon
from .timing import comes_true
from .verdict import need


@contextlib.contextmanager
def inside(namespace: str) -> Iterator[None]:
    """Sockets and processes that this thread makes meanwhile belong to that network namespace."""

    def enter(file: IO[str]) -> None:
        need(ctypes.CDLL(None).setns(file.fileno(), 0) == 0, "cannot change the network namespace")

    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{namespace}") as there:
        enter(there)
        try:
            yield
        finally:
            enter(home)


def end(own: int, other: int) -> tuple[str, int]:
    """Member `own`'s end of its link to member `other`."""
    return f"127.0.0.{own}", 50000 + other


def link(own: int, other: int, local: str = "", remote: str = "", link_to: str = "core", **more: object) -> Json:
    local, remote = local or "%s:%d" % end(own, other), remote or "%s:%d" % end(other, own)
    return {str(other): interface(f"7-{other}", link_to, local, remote) | more}


class Member(Process, Pages):
    """A member's folder, and its one router."""

    def __init__(self, number: int, *links: Json, threads: int = 1, host: str = "", core: bool = True) -> None:
        self.number, self.host = number, host or f"127.0.0.{number}"
        self.folder = Path(f"7-{number}")
        self.internal, self.replica, self.pages = (self.host, 31002), (self.host, 31000), (self.host, 9101)
        (self.folder / "keys").mkdir(parents=True, exist_ok=True)
        for name in ("master0", "internal"):
            path = self.folder / f"keys/{name}.key"
            if not path.exists():
                path.touch(0o600)
                path.write_bytes(base64.b64encode(os.urandom(16)))
        routers = {"router-A": ("%s:%d" % self.internal, {key: value for it in links for key, value in it.items()})}
        write_topology(self.folder, f"7-{number}", core, routers, {"control-1": "%s:%d" % self.replica})
        self.settings = {"metrics": f"{self.host}:9101", "threads": threads}
        self.save_settings()
        self.hop_key = hashlib.pbkdf2_hmac("sha256", self.secret("master0"), b"Derive OF Key", 1000, 16)

    def secret(self, name: str) -> bytes:
        return base64.b64decode((self.folder / f"keys/{name}.key").read_text())

    def save_settings(self) -> None:
        write_settings(self.folder, {}, {"nodes": {"router-A": self.settings}})

    def start(self, stderr: Sink = None) -> Self:
        self.launch(*daemon("router-A", self.folder), stderr=Path(f"{self.folder}.log") if stderr is None else stderr)
        need(comes_true(10, self.status, 0.02), f"the router of {self.folder} does not start: {self.log()[-300:]}")
        return self

    def log(self) -> str:
        path = Path(f"{self.folder}.log")
        return path.read_text() if path.exists() else ""

    def await_up(self, *interfaces: int) -> None:
        are_up = comes_true(15, lambda: all(self.state(it) == "up" for it in interfaces), 0.02)
        need(are_up, f"the links of {self.folder} do not come up: {self.health()}")
