"""Three gateways that share one log."""

import json
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path

from .applications import Application
from .commands import run, shell
from .gateways import Gateway
from .pages import get
from .setting import PORTS, WORK
from .tcp import delayed
from .timing import wait, wait_for
from .verdict import need


class Seat(Gateway):
    """`alone` is its command without the group's options. Its pages need no token."""

    def __init__(self, member: str, application: Application | int | None, ledger: bool, state: Path | None) -> None:
        self.state, self.pages = state or WORK / f"seat-{next(PORTS)}", ("127.0.0.1", next(PORTS))
        super().__init__(member, application, state=self.state, ledger=ledger, start=False)
        self.command += ["--metrics", "%s:%d" % self.pages]
        self.group_port, self.group_options = next(PORTS), list[str]()

    def start(self, env: Mapping[str, str] | None = None, *, once: tuple[str, ...] = (), alone: bool = False) -> None:
        """`once` has options for this start only."""
        options = [] if alone else self.group_options
        self.launch(*self.command, *options, *once, stdout=subprocess.PIPE, stderr=self.log, env=env)
        printed = self.process.stdout
        need(printed and printed.readline().strip() == self.address, "a seat did not start")

    def status(self) -> dict[str, object]:
        return dict(json.loads(get(self.pages, "status") or "{}"))

    def is_healthy(self) -> bool:
        return get(self.pages, "health") == "ok"

    def alarms(self, words: str) -> bool:
        return words in (get(self.pages, "health") or "")

    def lose_disk(self) -> None:
        self.kill()
        shutil.rmtree(self.state)


class Group:
    """It starts nothing until it is founded. `round_trip` is that between two seats."""

    def __init__(
        self,
        member: str,
        application: Application | int | None = None,
        *,
        ledger: bool = False,
        states: tuple[Path | None, ...] = (None, None, None),
        batches: bool = False,
        options: tuple[str, ...] = (),
        round_trip: float = 0,
    ) -> None:
        self.seats = [Seat(member, application, ledger, state) for state in states]
        key = WORK / f"group-{next(PORTS)}.key"
        far = {it: delayed(it.group_port, round_trip / 2) if round_trip else it.group_port for it in self.seats}
        run("openssl", "genpkey", "-algorithm", "ed25519", "-out", key)
        for number, seat in enumerate(self.seats, 1):
            seat.command = ["--deliver-batches-to" if batches and it == "--deliver-to" else it for it in seat.command]
            seat.command += options
            places = ",".join(f"127.0.0.1:{it.group_port if it is seat else far[it]}" for it in self.seats)
            seat.group_options = ["--group", places, "--seat", str(number), "--group-key", str(key)]

    def found(self, founder: int = 0) -> "Group":
        for number, seat in enumerate(self.seats):
            seat.start(once=("--found",) * (number == founder))
        self.wait_until_whole()
        return self

    def gateways(self) -> list[Gateway]:
        return list(self.seats)

    def leader(self) -> Seat:
        def find() -> list[Seat]:
            each = [(number, it) for number, it in enumerate(self.seats, 1) if it.is_running() and not it.is_paused()]
            return [seat for number, seat in each if seat.status().get("leader") == number]

        return wait_for(find, 30, "a leader")[0]

    def followers(self) -> list[Seat]:
        leader = self.leader()
        return [it for it in self.seats if it is not leader]

    def wait_until_whole(self) -> None:
        """Until every seat has caught up and has a leader, so that any one may fail."""

        def is_whole(seat: Seat) -> bool:
            return bool((status := seat.status()).get("is_ready") and status.get("has_caught_up"))

        wait("a whole group", lambda: all(map(is_whole, self.seats)), 60)

    def hand_to_first(self) -> None:
        """Restarts the leader until seat 1 leads, which is the first choice of either other."""
        while (leader := self.leader()) is not self.seats[0]:
            leader.stop()
            leader.start()
            self.wait_until_whole()

    def limit_lines(self, mbit: int) -> None:
        """What each seat gets from the other two passes a line of that rate."""
        shell("ip link set lo mtu 1500 gso_max_size 16000; tc qdisc add dev lo root handle 1: htb")
        for number, seat in enumerate(self.seats, 1):
            shell(f"tc class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit quantum 16000")
            shell(f"tc qdisc add dev lo parent 1:{number} bfifo limit {mbit * 2500}")
            shell(f"tc filter add dev lo parent 1: u32 match ip dport {seat.group_port} 0xffff flowid 1:{number}")
