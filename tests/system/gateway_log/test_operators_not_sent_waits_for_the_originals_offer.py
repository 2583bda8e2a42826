"""A stored message waits for its receiver when the payer's disk is snapshotted. It is then offered, and waits in the
application's queue, well within its deadline. The payer goes back to the snapshot, and the operator, who finds nothing
in the books, settles the key as `not_sent`.

Control: the payer is only started again.
"""

import time
from threading import Event

from gateway_log.machine import Machine
from harness.applications import Application
from harness.commands import call
from harness.gateways import Gateway, start_network
from harness.setting import TESSA
from harness.timing import wait
from harness.verdict import judge, need, say
from names.stored import store


def test_operators_not_sent_waits_for_the_originals_offer() -> None:
    start_network()
    turn, booked = Event(), []

    def book(delivery):
        turn.wait()
        if time.time() < delivery.deadline:
            booked.append(delivery.key)
        return 204

    queue, machine = Application(book), Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", queue, start=False)
    store(alice, bob, "k", time.time() + 3600)
    machine.take_snapshot()
    bob.start()
    wait("the offer", lambda: queue.has("k"), 30)
    machine.roll_back()
    time.sleep(3)
    say(alice.ask("GET", "/v1/messages/k"))
    done = call(TESSA, "gateway", "settle", "--at", f"127.0.0.1:{alice.port}", "k", "not_sent", check=False)
    told = alice.outcome("k")
    turn.set()
    time.sleep(1)
    need(booked, "the application has not booked it in time")
    judge(told == "not_sent", f"settle exits with {done.returncode}; the client is told {told}, and it is then booked")


def test_forced_resend_waits_for_the_originals_offer() -> None:
    """Two sites have books of their own. The first one's gateway dies with the offer in its application's queue."""
    start_network()
    turn, booked = Event(), []

    def book(delivery):
        turn.wait()
        if time.time() < delivery.deadline:
            booked.append(delivery.key)
        return 204

    queue, other, machine = Application(book), Application(), Machine("alice", is_witnessed=True)
    alice, sites = machine.gateway, [Gateway("bob", it, start=False) for it in (queue, other)]
    store(alice, sites, "k", time.time() + 3600)
    machine.take_snapshot()
    sites[0].start()
    wait("the offer", lambda: queue.has("k"), 30)
    sites[0].kill()
    sites[1].start()
    machine.roll_back()
    done = call(TESSA, "gateway", "resend", "--at", f"127.0.0.1:{alice.port}", "--force", "k", check=False)
    told = alice.outcome("k", 8)
    turn.set()
    wait("the first site's booking", lambda: booked, 5)
    judge(other.has("k"), f"resend exits with {done.returncode}; the key is {told}; booked twice: {other.has('k')}")
