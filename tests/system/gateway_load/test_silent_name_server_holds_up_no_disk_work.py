"""A gateway on two cores has a `--deliver-to` with a host name as in the manual, and the name server falls silent.

Each arriving offer starts a `getaddrinfo` that no timeout ends. They fill the pool of threads that also reads the log
and writes the outbox, so the gateway's own payers can no longer ask for an outcome, repeat, void or store a payment.
Control: the name server answers, and the application is down.
"""

import os
import socket
import time

import pytest

from harness.applications import Application
from harness.commands import call
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS, WORK
from harness.timing import Later
from harness.verdict import judge, need

RATE, SECONDS, LIMIT = 100, 30, 5


class NameServer:
    """Gives 127.0.0.1 for every name."""

    def __init__(self):
        self.socket, self.is_silent = socket.socket(type=socket.SOCK_DGRAM), False
        self.socket.bind(("127.0.0.1", 53))
        (WORK / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        call("mount", "--bind", WORK / "resolv.conf", "/etc/resolv.conf")
        Later(self.serve)

    def serve(self):
        while True:
            query, asker = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            count = int(question[-4:-2] == b"\0\1")
            record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * count
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, count, 0, 0, 0, 0])
            if not self.is_silent:
                self.socket.sendto(head + question + record, asker)


def check():
    names, books = NameServer(), Application()
    alice, carol, bob = Gateway("alice"), Gateway("carol", Application()), Gateway("bob", start=False)
    bob.command += ["--deliver-to", f"http://books.bank.example:{next(PORTS) if CONTROL else books.port}/in"]
    bob.command[:0] = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))]
    bob.start()
    if not CONTROL:
        alice.warm(bob)
    bob.pay(carol, "earlier", timeout=20)
    names.is_silent = not CONTROL
    time.sleep(1.5)  # A connection is kept for 1 s.

    def post(payer, to, key, **query):
        return payer.ask("POST", payer.target(to, wait="0", **query), {"Idempotency-Key": key, "Content-Length": "0"})

    def arrive():
        for number in range(10**9):
            time.sleep(max(0, began + number / RATE - time.monotonic()))
            post(alice, bob, f"in-{number}")

    began = time.monotonic()
    Later(arrive)
    time.sleep(SECONDS)
    asked = {
        "a new payment": Later(bob.post, carol, "new"),
        "GET of an acknowledged key": Later(bob.ask, "GET", "/v1/messages/earlier"),
        "its repeat": Later(bob.post, carol, "earlier"),
        "/v1/outcomes": Later(bob.ask, "GET", "/v1/outcomes?after=0"),
        "a message to be stored": Later(post, bob, carol, "stored", deadline=time.time() + 3600),
    }
    ends = time.monotonic() + 70
    for it in asked.values():
        it.join(max(0, ends - time.monotonic()))
    need(bob.is_running(), "the gateway has ended")
    replies = {what: getattr(it, "value", None) for what, it in asked.items()}
    words = [f"{what}: {f'{it.status} after {it.took:.2f} s' if it else 'no reply'}" for what, it in replies.items()]
    return any(not it or it.status not in (200, 202) or it.took > LIMIT for it in replies.values()), "; ".join(words)


@pytest.mark.long
def test_silent_name_server_holds_up_no_disk_work() -> None:
    start_network()
    judge(*check())
