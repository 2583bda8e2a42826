"""A stored message's instances are all gone, and a repeat gives the address of one that runs."""

import time
from types import SimpleNamespace

from harness.applications import Application
from harness.commands import run
from harness.gateways import MEMBERS, Gateway, read_reply, start_network
from harness.setting import CONTROL, PORTS, TESSA
from harness.timing import wait
from harness.verdict import judge, need

NAME = "payments@BANKDEFF"


def gone():
    return SimpleNamespace(address=f"{MEMBERS['bob']},127.0.0.1:{next(PORTS)}/0")


def store_and_judge(alice, *earlier):
    bob, deadline = Gateway("bob", Application()), time.time() + 3600
    alice.warm(bob)
    for to in *earlier, bob:
        with alice.connect() as connection:
            connection.sendall(alice.request(to, "k", deadline=deadline).replace(b"?", b"?wait=0&", 1))
            reply = read_reply(connection, time.monotonic())
        need(reply.body.get("stored"), f"it was not stored: {reply}")
    last = alice.ask("GET", "/v1/messages/k?wait=60")
    judge(last.outcome != "acknowledged", f"with {bob.address} added: {last}"[:400])


def test_stored_message_by_name_takes_an_added_address() -> None:
    """Control: the first POST gives the name's address."""
    start_network()
    old = gone()
    run(TESSA, "name", "give", "BANKDEFF", MEMBERS["bob"], "--net", "core1")
    run(TESSA, "name", "publish", NAME, old.address, "--ahead", "--net", "bob")
    alice = Gateway("alice")
    wait("the name", lambda: alice.ask("GET", f"/v1/names/{NAME}").status == 200, 60)
    store_and_judge(alice, old if CONTROL else SimpleNamespace(address=NAME))


def test_stored_message_takes_a_33rd_address() -> None:
    """Control: it is the 32nd."""
    start_network()
    store_and_judge(Gateway("alice"), *([gone() for _ in range(n)] for n in (8, 8, 8, 7 if CONTROL else 8)))
