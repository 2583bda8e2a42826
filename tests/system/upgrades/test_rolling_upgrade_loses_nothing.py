"""An upgrade from the last release, one process at a time, loses and doubles no payment.

The last release founds a core and two banks, each with two routers and three replicas. Each bank has a gateway with a
ledger and one without, which pay their like at the other bank all the time. A host pays too, and a tunnel carries one
connection. Gateways are upgraded in an order in which each kind pays, and is paid by, the other release.
Control: the same restarts, with this release from the start.
"""

import asyncio
import socket
import subprocess
import threading
import time
from collections import Counter
from itertools import count, permutations, takewhile
from pathlib import Path

import pytest

from harness.bank import Bank, last_outcomes
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway
from harness.machines import Network
from harness.payer import Payer, at_rate
from harness.process import Process
from harness.setting import CONTROL, LAST_RELEASE, PORTS, TESSA, WORK
from harness.tcp import echo, echoes, server
from harness.timing import Later, wait, within
from harness.verdict import judge_faults, need, say

OLD = TESSA if CONTROL else LAST_RELEASE
# Of each of the four gateways.
RATE = 40


def start_members() -> Network:
    net = Network(program=OLD)
    house, *banks = (net.member(name, routers=2, replicas=3) for name in ("house", "alice", "bob"))
    for bank in banks:
        bank.ia = bank.isd_as = MEMBERS[bank.name]
        net.link(house, bank, (0, 0)), net.link(house, bank, (1, 1))
    net.enrol()
    for node in net.nodes:
        node.export(program=OLD)
    for node in net.nodes:
        node.start(OLD)
    net.settle()
    return net


def serve(program: str, words: str) -> tuple[Process, str]:
    """Starts a command, and returns it with the address that it prints."""
    it = Process()
    it.launch(program, *words.split(), stdout=subprocess.PIPE, stderr=WORK / "hosts.log")
    return it, it.process.stdout.readline().strip()


class Load:
    """A gateway's client, which repeats each request until it has a final outcome."""

    def __init__(self, gateway: Gateway, to: Gateway, books: Bank, ended: threading.Event) -> None:
        self.payer, self.books = Payer(gateway, to), books
        # By the programs that the two gateways ran as it began.
        self.pairs: Counter[tuple[str, str]] = Counter()
        keys = takewhile(lambda _: not ended.is_set(), (f"payment-{n}" for n in count()))
        self.keys = Later(asyncio.run, self.run(keys))

    async def run(self, keys) -> set[str]:
        tasks = await at_rate(RATE, keys, self.pay)
        await asyncio.gather(*tasks.values())
        return set(tasks)

    async def pay(self, key: str) -> None:
        payer, deadline = self.payer, time.time() + 50
        self.pairs[payer.gateway.command[0], payer.to.command[0]] += 1
        while (await payer.post(key, deadline=deadline))[1] in (None, "unknown") and time.time() < deadline + 10:
            await payer.before_a_repeat()

    def faults(self) -> list[str]:
        keys, told = self.keys.result(), self.payer.told
        need(min(self.pairs.values()) >= RATE and len(self.pairs) == (1 if CONTROL else 3), f"pairs: {self.pairs}")
        unpaid = keys ^ set(self.books.booked())
        is_whole = last_outcomes(told) == {"acknowledged": len(keys)} and not unpaid
        return self.books.flaws(told) + [f"of {len(keys)}, {len(unpaid)} unpaid: {last_outcomes(told)}"] * (
            not is_whole
        )


class Hosts:
    """`tessa send` pays `tessa recv`, which is restarted only between two payments, since neither repeats one."""

    def __init__(self, ended: threading.Event) -> None:
        self.sender, self.turn, self.results = OLD, threading.Lock(), {}
        self.words = f"recv --net bob --bind 127.0.0.1:{next(PORTS)} --out received"
        Path("received").mkdir()
        self.receiver, self.address = serve(OLD, self.words)
        self.paying = Later(self.run, ended)

    def run(self, ended: threading.Event) -> None:
        while not ended.wait(0.2):
            Path("payment").write_text(text := f"payment {len(self.results)}")
            with self.turn:
                words = f"send {self.address} payment --net alice --timeout 20"
                self.results[text] = tessa(words, check=False, program=self.sender)

    def restart_receiver(self, program: str) -> None:
        with self.turn:
            self.receiver.stop()
            self.receiver, _ = serve(program, self.words)

    def faults(self) -> list[str]:
        self.paying.join()
        received = sorted(it.read_text() for it in Path("received").glob("[!.]*"))
        failed = [f"{text}: {done.stdout}" for text, done in self.results.items() if done.returncode]
        return failed[:3] + [f"{len(received)} files of {len(self.results)}"] * (received != sorted(self.results))


def tunnel(connecting: str, serving: str):
    """A connection to an echo server, through a tunnel whose ends run these programs."""
    _, far = serve(serving, f"tunnel serve --to 127.0.0.1:{server(echo)} --allow {MEMBERS['alice']} --net bob")
    _, near = serve(connecting, f"tunnel connect {far} --listen 127.0.0.1:0 --net alice")
    return socket.create_connection(("127.0.0.1", int(near.split(":")[1])))


@pytest.mark.long
@pytest.mark.upgrade
def test_rolling_upgrade_loses_nothing() -> None:
    net, ended, faults, loads, gateways = start_members(), threading.Event(), [], [], {}
    for has_ledger in False, True:
        banks = {member: Bank(ledger=has_ledger) for member in ("alice", "bob")}
        for member, bank in banks.items():
            state = WORK / f"{member}-ledger" if has_ledger else None
            gateways[member, has_ledger] = Gateway(member, bank.port, state=state, ledger=has_ledger, program=OLD)
        loads += [(gateways[a, has_ledger], gateways[b, has_ledger], banks[b]) for a, b in permutations(banks)]
    wait("paths", lambda: all(a.paths(b, OLD) for a, b in permutations(net.members[1:])))
    loads, hosts = [Load(*it, ended) for it in loads], Hosts(ended)
    connections = [tunnel(OLD, OLD), tunnel(OLD, TESSA), tunnel(TESSA, OLD)]

    def after(step: object, seconds: float) -> None:
        say(f"upgraded: {step}")
        faults.append(not all(echoes(it, 20) for it in connections) and f"a tunnel broke after {step}")
        time.sleep(seconds)

    after("nothing", 3)
    # A member at a time would leave no member with replicas of both releases beside another.
    for node in sorted(net.nodes, key=lambda it: (not it.is_router, it.name)):
        node.restart(TESSA)
        faults.append(not within(30, node.is_ok) and f"{node} says {node.health()!r}")
        after(node, 1.5)
    for member in net.members:
        member.pki("pull")
        member.apply()
    after("the exports", 2)

    hosts.restart_receiver(TESSA)
    after("the receiving host", 2)
    hosts.sender = TESSA
    hosts.restart_receiver(OLD)
    after("the sending host, beside an old receiver", 2)
    hosts.restart_receiver(TESSA)

    for which in ("alice", False), ("bob", True), ("bob", False), ("alice", True):
        gateway = gateways[which]
        need(gateway.stop() == 0, "a gateway's stop was not clean")
        gateway.command[0] = TESSA
        gateway.start()
        after(f"the gateway {which}", 4)
    ended.set()

    for it in *loads, hosts:
        faults += it.faults()
    faults += [f"{it} says {it.health()!r}" for it in net.nodes if not within(10, it.is_ok)]
    paid = sum(len(it.keys.result()) for it in loads)
    judge_faults(faults, f"{paid} payments by gateways and {len(hosts.results)} by hosts were each booked once")
