"""A gateway's whole disk goes back to a snapshot, as a virtual machine's can, and it starts again with the same command.

No witness is in reach, unless a test says so. The client takes all four steps of docs/build/payments.md.
Control: the disk is only mounted again.
"""

import asyncio
import time
from collections import Counter
from itertools import count, takewhile
from urllib.parse import urlencode

import pytest

from gateway_log.machine import Machine
from harness.applications import Application
from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate, for_each
from harness.timing import Later
from harness.verdict import Fault, judge, need
from names.stored import store


def check_delete(is_between_runs):
    start_network()
    books, machine = Application(), Machine("alice")
    alice, bob = machine.gateway, Gateway("bob", books)
    alice.warm(bob)
    if is_between_runs:
        alice.stop()
    machine.take_snapshot()
    if is_between_runs:
        alice.start()
    log = alice.log_header()
    alice.pay(bob, "k", deadline=time.time() + 30)
    need(books.has("k"), "it was not booked")
    machine.roll_back()
    told = [
        alice.ask("DELETE", f"/v1/messages/k?{it}", log).outcome for it in ("wait=1", urlencode({"to": bob.address}))
    ]
    judge(
        "not_sent" in told or told[1] != "acknowledged", f"it is booked; DELETE says {told}, without `to` and with it"
    )


def test_snapshot_of_a_stopped_gateway() -> None:
    check_delete(is_between_runs=True)


def test_snapshot_of_a_running_gateway() -> None:
    check_delete(is_between_runs=False)


def test_repeat_is_not_booked_at_another_instance() -> None:
    """The first instance is down as the payment is made, and the second as it is repeated."""
    start_network()
    books, machine = Application(), Machine("alice")
    alice, sites = machine.gateway, [Gateway("bob", books, start=False), Gateway("bob", books)]
    machine.take_snapshot()
    headers = ["Content-Length: 7", f"Tessa-Log: {alice.log_id()}"]
    alice.pay(sites, "k", headers=headers, timeout=20)
    sites[1].stop()
    sites[0].start()
    machine.roll_back()
    first = alice.post(sites, "k", headers=headers, timeout=3).outcome
    sites[1].start()
    last, count = alice.outcome("k", 30), len(books.deliveries)
    judge(count != 1 or first == "not_sent" or last != "acknowledged", f"booked {count} times; {first}, then {last}")


def test_withdrawn_message_does_not_return() -> None:
    start_network()
    books, machine = Application(lambda _: 429), Machine("alice")
    alice, bob = machine.gateway, Gateway("bob", books)
    store(alice, bob, "k", time.time() + 3600)
    machine.take_snapshot()
    need(alice.void("k", 20) == "not_sent", "it was not withdrawn")
    books.answer, books.deliveries = lambda _: 204, []
    machine.roll_back()
    told = alice.outcome("k", 30)
    judge(books.has("k") or told != "not_sent", f"DELETE said not_sent, and the key is now {told}")


def test_id_of_an_earlier_run_still_pays() -> None:
    start_network()
    books, machine = Application(), Machine("alice")
    alice, sites = machine.gateway, [Gateway("bob", books) for _ in range(2)]
    machine.take_snapshot()
    log = alice.log_id()
    machine.roll_back()
    told = alice.post(sites, "k", headers=["Content-Length: 7", f"Tessa-Log: {log}"], timeout=20)
    judge(told.outcome != "acknowledged" or len(books.deliveries) != 1, f"{told}; {len(books.deliveries)} were booked")


async def pay_across_rollbacks():
    start_network()
    bank, machine = Bank(False, pause=0.02), Machine("alice")
    payer, logs = Payer(machine.gateway, [Gateway("bob", bank.port) for _ in range(2)]), {}

    def harm():
        for _ in range(3):
            time.sleep(1)
            machine.take_snapshot()
            time.sleep(1)
            machine.roll_back()
            payer.to, payer.log = payer.to[::-1], machine.gateway.log_id()

    async def pay(key):
        logs[key], deadline = payer.log, time.time() + 10
        while (await payer.post(key, log=logs[key], deadline=deadline))[1] in (None, "unknown"):
            await payer.before_a_repeat()

    harming = Later(harm)
    tasks = await at_rate(200, takewhile(lambda _: harming.is_alive(), (f"k{n}" for n in count())), pay)
    harming.result()
    await asyncio.wait(tasks.values(), timeout=30)
    last = await for_each(logs, lambda key: payer.void(key, logs[key], wait=20))
    outcomes, flaws = Counter(outcome for _, outcome in last.values()), bank.flaws(payer.told)
    need(outcomes["acknowledged"] or flaws, "nothing was paid")
    judge(bool(flaws or outcomes.keys() - {"acknowledged", "not_sent"}), f"{dict(outcomes)}; flaws: {flaws}")


def test_under_load_no_outcome_is_false_and_no_key_is_booked_twice() -> None:
    """The disk goes back three times, and each time the instances change places. At last each key gets a DELETE."""
    asyncio.run(pay_across_rollbacks())


def test_receiver_with_no_ledger_calls_no_booked_key_not_sent() -> None:
    """It dies between the booking and its reply."""
    start_network()
    books = Application()
    alice, machine = Gateway("alice"), Machine("bob", books)
    alice.warm(machine.gateway)
    machine.take_snapshot()
    books.answer = lambda _: machine.gateway.signal("KILL") or 204
    need(alice.post(machine.gateway, "k", timeout=2).outcome == "unknown" and books.has("k"), "it was not booked")
    machine.roll_back()
    told = alice.outcome("k", 15)
    judge(told == "not_sent", f"the key is booked, and its payer says {told}")


def check_late_copy(is_witnessed):
    """Its receiver is down. The client pays another way, and a copy of its POST comes after the rollback."""
    start_network()
    books, machine = Application(), Machine("alice", is_witnessed=is_witnessed)
    alice, bob = machine.gateway, Gateway("bob", books, start=False)
    machine.take_snapshot()
    terms = {"headers": ["Content-Length: 7", f"Tessa-Log: {alice.log_id()}"], "deadline": time.time() + 50}
    told = [alice.post(bob, "k", timeout=1, **terms).outcome, alice.void("k")]
    need(told == ["not_sent"] * 2, f"it was told {told}")
    machine.roll_back()
    bob.start()
    last = alice.post(bob, "k", **terms).outcome
    judge(books.has("k"), f"DELETE said not_sent, and the key is now {last}")


def test_try_that_was_told_not_sent_is_not_paid() -> None:
    check_late_copy(is_witnessed=True)


@pytest.mark.xfail(raises=Fault, reason="RB-2: no replica has heard of the outcome")
def test_try_that_was_told_not_sent_with_no_witness_in_reach_is_not_paid() -> None:
    check_late_copy(is_witnessed=False)


def test_repeat_is_not_booked_beside_an_instance_that_nothing_lists() -> None:
    start_network()
    books, machine = Application(), Machine("alice", is_witnessed=True)
    alice, [former, present] = machine.gateway, [Gateway("bob", books) for _ in range(2)]
    machine.take_snapshot()
    headers = ["Content-Length: 7", f"Tessa-Log: {alice.log_id()}"]
    alice.pay(former, "k", headers=headers, timeout=20)
    machine.roll_back()
    told = alice.post(present, "k", headers=headers, timeout=20)
    judge(len(books.deliveries) != 1, f"booked {len(books.deliveries)} times; the repeat was told {told}")
