"""Hosts that send and receive through the library, by way of clients/line_client.rs."""

import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterable
from typing import Self, Unpack

from .commands import Done, How, pki, tessa
from .joining import Party
from .lab import Network, avoiding
from .process import Process
from .setting import LINE_CLIENT, WORK
from .timing import Later, wait
from .verdict import need


class Host(Process):
    """A host with a key of its own."""

    def __init__(self, member: Party, ip: str) -> None:
        self.member, self.ip, self.dir = member, ip, WORK / f"{member.name}-host-{ip}"
        self.address, self.key = f"{member.isd_as},{ip}:31000/1", f"{self.dir}.pub"
        self.sent, self.lock = 0, threading.Lock()
        # By message: its outcome, how long that took, and the first word of the reason.
        self.ends: dict[int, tuple[str, float, str]] = {}
        self.received: set[int] = set()
        pki(f"host key --net {self.dir} --out {self.key}")
        self.grant()

    def grant(self, *more: object, out: object = None, **how: Unpack[How]) -> Done:
        words = [self.key, "--ip", self.ip, "--out", out or self.dir, *more, "--net", WORK / self.member.name]
        return tessa("pki", "host", "grant", *words, **how)

    def start(self) -> Self:
        self.opened, pipe = threading.Event(), subprocess.PIPE
        self.launch(LINE_CLIENT, "host", self.dir, f"{self.ip}:31000", stdin=pipe, stdout=pipe)
        Later(self._read, self.process.stdout)
        print("open 1", file=self.process.stdin)
        need(self.opened.wait(20), f"the host at {self.ip} did not open")
        return self

    def stop(self, how: int | str = "KILL") -> int:
        return super().stop(how)

    def _read(self, lines: Iterable[str]) -> None:
        for words in map(str.split, lines):
            if words[1] == "opened":
                self.opened.set()
            elif words[1] == "got":
                self.received.add(int(words[2]))
            elif words[1] == "end":
                self.ends[int(words[2])] = (words[4], float(words[0]) - float(words[3]), " ".join(words[5:6]))

    def submit(self, to: "Host", timeout: float = 5) -> int:
        with self.lock:
            self.sent += 1
            number = int(self.ip.replace(".", "")) * 1_000_000 + self.sent
            print(f"send 1 {to.address} {number} 200 {int(timeout * 1000)}", file=self.process.stdin)
        return number

    def outcomes(self, numbers: list[int]) -> Counter[str]:
        wait("the outcomes", lambda: all(it in self.ends for it in numbers), 30, 0.005)
        return Counter(self.ends[it][0] for it in numbers)

    def pays(self, to: "Host", timeout: float = 2) -> bool:
        """Sends one message, and tells whether it was acknowledged."""
        return self.outcomes([self.submit(to, timeout)])["acknowledged"] == 1

    def first_payment(self, to: "Host") -> None:
        wait(f"a first payment from {self.member.name} to {to.member.name}", lambda: self.pays(to), 60)

    def burst(self, to: "Host", count: int = 10, gap: float = 0.1, timeout: float = 3) -> Counter[str]:
        numbers = []
        for _ in range(count):
            numbers.append(self.submit(to, timeout))
            time.sleep(gap)
        return self.outcomes(numbers)


class LabHost:
    """A host in a member of the lab. `said` has the words of each line that it has printed since it opened."""

    def __init__(self, network: Network, member: str, port: int, *shunned: str | None) -> None:
        """It has an endpoint for each of the `shunned` networks, which that one's policy avoids."""
        address, pipe = f"{network.ip(member)}:{port}", subprocess.PIPE
        self.address, self.said = f"{member},{address}/0", list[list[str]]()
        command = [LINE_CLIENT, "host", network.net(member), address]
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        policies = [f"policy {number} {avoiding(it).strip()}" for number, it in enumerate(shunned) if it]
        opening = "open " + " ".join(map(str, range(len(shunned))))
        print(opening, *policies, sep=";", file=self.process.stdin, flush=True)
        assert self.process.stdout
        self.process.stdout.readline()
        Later(self._read, self.process.stdout)

    def _read(self, lines: Iterable[str]) -> None:
        for line in lines:
            self.said.append(line.split())

    def pay(self, to: "LabHost", number: int, size: int, endpoint: int = 0, flush: bool = True) -> None:
        """Without `flush`, it is submitted with the next payment."""
        print(f"send {endpoint} {to.address} {number} {size} 5000", file=self.process.stdin, flush=flush)

    def ends(self, since: float = 0) -> list[list[str]]:
        """The outcomes of the payments that were submitted after that wall time."""
        return [it for it in self.said if it[1] == "end" and float(it[3]) > since]


class Flow:
    """Messages at a steady rate, until `stop` returns their outcomes."""

    def __init__(self, sender: Host, to: Host, rate: float = 50, timeout: float = 5) -> None:
        self.sender, self.stopping = sender, threading.Event()
        self.numbers: list[int] = []

        def run() -> None:
            while not self.stopping.wait(1 / rate):
                self.numbers.append(sender.submit(to, timeout))

        self.thread = Later(run)

    def stop(self) -> Counter[str]:
        self.stopping.set()
        self.thread.join()
        return self.sender.outcomes(self.numbers)

    def slowest(self) -> float:
        return max(self.sender.ends[it][1] for it in self.numbers)
