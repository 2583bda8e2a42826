"""Hosts on the library that are behind NAT."""

import json
import subprocess
import threading
from contextlib import nullcontext
from typing import Self, Unpack

from harness.commands import Done, How, tessa
from harness.library import Host
from harness.machines import Member
from harness.nat import Nat
from harness.setting import LINE_CLIENT, WORK
from harness.timing import Later
from harness.verdict import need


class AliasHost(Host):
    """Its `ip` only names it. Without `nat` it has an alias, but nothing stands before it."""

    def __init__(self, member: Member, nat: Nat | None = None) -> None:
        super().__init__(member, f"127.{member.number}.0.{101 + len(member.hosts)}")
        self.port, self.place = 32000 + 100 * member.number + len(member.hosts), nat.inside if nat else nullcontext
        member.hosts.append(self)
        alias = json.loads((self.dir / "tessa.json").read_text())["host_ip"]
        self.address = f"{member.isd_as},[{alias}]:{self.port}/1"

    def grant(self, *more: object, out: object = None, **how: Unpack[How]) -> Done:
        words = [self.key, "--behind-nat", "--out", out or self.dir, *more, "--net", WORK / self.member.name]
        return tessa("pki", "host", "grant", *words, **how)

    def start(self) -> Self:
        self.opened, pipe = threading.Event(), subprocess.PIPE
        with self.place():
            self.launch(LINE_CLIENT, "host", self.dir, f"0.0.0.0:{self.port}", stdin=pipe, stdout=pipe)
        Later(self._read, self.process.stdout)
        print("open 1", file=self.process.stdin)
        need(self.opened.wait(20), f"the host at {self.address} did not open")
        return self
