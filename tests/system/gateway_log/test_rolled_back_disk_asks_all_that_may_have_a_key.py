"""A payer's disk goes back to a snapshot from before a key was moved, settled or given other instances.

No witness is in reach, unless a test says so. Control: the disk is only mounted again.
"""

import shutil
import time
from types import SimpleNamespace
from urllib.parse import urlencode

from gateway_log.machine import Machine
from harness.applications import Application
from harness.bank import Bank
from harness.commands import run
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.timing import wait
from harness.verdict import judge, need
from names.stored import store, submit

NAME = SimpleNamespace(address="payments@BANKDEFF")


def give(payer, owner, *more):
    run(TESSA, "name", "give", "BANKDEFF", MEMBERS[owner.member], *more, "--net", "core1")
    run(TESSA, "name", "publish", NAME.address, owner.address, "--ahead", "--net", owner.member)
    await_name(payer, owner)


def await_name(payer, owner):
    wait("the name", lambda: owner.address in str(payer.ask("GET", f"/v1/names/{NAME.address}").body), 60)


def delete(payer, to, log, seconds=20):
    return payer.ask("DELETE", f"/v1/messages/k?{urlencode({'to': to.address, 'wait': seconds})}", log)


def pay_a_new_owner(wait_s):
    """A message is stored for bob, and paid to carol once the BIC has moved."""
    start_network()
    books, machine = Application(), Machine("alice")
    alice, bob, carol = machine.gateway, Gateway("bob", Application(lambda _: 429)), Gateway("carol", books)
    give(alice, bob)
    log = alice.log_header()
    store(alice, NAME, "k", time.time() + 3600)
    machine.take_snapshot()
    give(alice, carol, "--move")
    need(alice.outcome("k", 30) == "not_sent", "the move did not end it")
    store(alice, NAME, "k", time.time() + 7200)
    need(alice.outcome("k", 20) == "acknowledged" and books.has("k"), "carol was not paid")
    bob.signal("STOP")
    machine.roll_back()
    await_name(alice, carol)
    if wait_s:
        bob.signal("CONT")
        alice.outcome("k", wait_s)
    else:
        alice.ask("DELETE", f"/v1/messages/k?to={NAME.address}&wait=0", log)
        bob.signal("CONT")
    told = delete(alice, NAME, log)
    judge(told.outcome == "not_sent", f"carol has booked it, and DELETE says {told}")


def test_delete_of_an_open_key_asks_the_names_new_owner() -> None:
    pay_a_new_owner(0)


def test_delete_of_an_ended_key_asks_the_names_new_owner() -> None:
    pay_a_new_owner(20)


def test_message_that_a_move_has_ended_does_not_return() -> None:
    """The BIC then moves back."""
    start_network()
    books, machine = Application(lambda _: 429), Machine("alice")
    alice, bob, carol = machine.gateway, Gateway("bob", books, start=False), Gateway("carol", Application())
    give(alice, bob)
    store(alice, NAME, "k", time.time() + 3600)
    machine.take_snapshot()
    give(alice, carol, "--move")
    alice.outcome("k", 5)
    first = delete(alice, NAME, {}, 2).outcome
    bob.start()
    first = first if first == "not_sent" else delete(alice, NAME, {}).outcome
    need(first == "not_sent", "it was not withdrawn")
    give(alice, bob, "--move")
    books.answer, books.deliveries = lambda _: 204, []
    machine.roll_back()
    told = alice.outcome("k", 20)
    judge(books.has("k"), f"DELETE said not_sent, and the key is now {told}")


def test_message_that_the_operator_has_settled_does_not_return() -> None:
    """The changelog's way to pay another way while the receiver is down."""
    start_network()
    books, machine = Application(), Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", books, start=False)
    store(alice, bob, "k", time.time() + 3600)
    machine.take_snapshot()
    alice.void("k", 1)
    run(TESSA, "gateway", "settle", "--at", f"127.0.0.1:{alice.port}", "k", "not_sent")
    need(alice.void("k") == "not_sent", "it was not withdrawn")
    machine.roll_back()
    bob.start()
    told = alice.outcome("k", 20)
    judge(books.has("k"), f"DELETE said not_sent, and the key is now {told}")


def test_new_try_at_another_instance_asks_the_last_trys() -> None:
    """The snapshot lists the instance that has the key, and the request does not."""
    start_network()
    books, machine = Application(), Machine("alice")
    alice, first, second = machine.gateway, Gateway("bob", books, start=False), Gateway("bob", books)
    alice.post(first, "k", deadline=time.time() + 0.5)
    need(alice.outcome("k", 20) == "not_sent", "the first try did not end")
    machine.take_snapshot()
    first.start()
    alice.pay(first, "k", deadline=time.time() + 20)
    machine.roll_back()
    told = submit(alice, second, "k", time.time() + 30, wait="20")
    judge(len(books.deliveries) != 1, f"booked {len(books.deliveries)} times; {told}")


def test_stored_message_asks_an_instance_that_its_name_has_dropped() -> None:
    start_network()
    books, machine = Application(), Machine("alice")
    alice, first, second = machine.gateway, Gateway("bob", books, start=False), Gateway("bob", books)
    give(alice, first)
    store(alice, NAME, "k", time.time() + 3600)
    machine.take_snapshot()
    first.start()
    need(alice.outcome("k", 20) == "acknowledged", "it was not paid")
    run(TESSA, "name", "publish", NAME.address, second.address, "--net", "bob")
    await_name(alice, second)
    first.signal("STOP")
    machine.roll_back()
    alice.outcome("k", 4)
    alice.stop()
    alice.start()
    alice.outcome("k", 4)
    first.signal("CONT")
    told = alice.outcome("k", 20)
    judge(len(books.deliveries) != 1 or told != "acknowledged", f"booked {len(books.deliveries)} times; {told}")


def test_withdrawal_reaches_the_instances_that_had_no_offer() -> None:
    """The message is in doubt at an instance that a repeat has added."""
    start_network()
    books, machine = Application(), Machine("alice")
    alice, first, second = machine.gateway, Gateway("bob", books, start=False), Gateway("bob", books)
    alice.warm(second)
    deadline = time.time() + 3600
    store(alice, first, "k", deadline)
    machine.take_snapshot()
    second.signal("STOP")
    store(alice, [first, second], "k", deadline)
    time.sleep(0.8)
    alice.void("k", 0)
    second.kill()
    second.start()
    told = alice.void("k", 5)
    if told != "not_sent":
        first.start()
        need(alice.void("k", 20) == "not_sent", "it was not withdrawn")
        first.stop()
    machine.roll_back()
    first.start()
    last = alice.outcome("k", 20)
    judge(books.has("k"), f"DELETE said {told} while the first instance was down, and the key is now {last}")


def test_name_that_leads_nowhere_proves_nothing() -> None:
    start_network()
    books, machine = Application(), Machine("alice")
    alice, bob = machine.gateway, Gateway("bob", books)
    give(alice, bob)
    machine.take_snapshot()
    headers, deadline = ["Content-Length: 7", f"Tessa-Log: {alice.log_id()}"], time.time() + 30
    alice.pay(NAME, "k", headers=headers, deadline=deadline)
    run(TESSA, "name", "withdraw", "BANKDEFF", "--net", "core1")
    wait("its end", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 404, 60)
    machine.roll_back()
    wait("the names", lambda: "no member" in str(alice.ask("GET", f"/v1/names/{NAME.address}").body), 60)
    told = alice.post(NAME, "k", headers=headers, deadline=deadline, timeout=2)
    judge(told.outcome == "not_sent", f"it is booked, and its repeat gets {told}")


def test_stored_repeat_voids_a_lost_try_that_a_slow_ledger_still_holds() -> None:
    """That try has the client's deadline, which is later than the stored message's first round."""
    start_network()
    bank, books, machine = Bank(ledger=True, pause=10), Application(), Machine("alice")
    alice, other = machine.gateway, Gateway("bob", books, start=False)
    shared = [Gateway("bob", bank.port, ledger=True) for _ in range(2)]
    sites, deadline = [other, *shared], time.time() + 3600
    machine.take_snapshot()
    headers = ["Content-Length: 7", f"Tessa-Log: {alice.log_id()}"]
    submit(alice, sites, "k", deadline, timeout=30, wait="3")
    other.start()
    machine.roll_back()
    told = alice.post(sites, "k", headers=headers, deadline=deadline + 1)
    time.sleep(10)
    count = len(books.deliveries) + len(bank.booked())
    judge(count != 1, f"booked {count} times; {told}")


def test_delete_that_comes_before_the_names_leaves_no_key_unknown() -> None:
    """RB-3. It needs only a restart. The payer's replica is paused meanwhile, but not in the control."""
    members = start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Bank(ledger=True).port, ledger=True)
    give(alice, bob)
    log = alice.log_header()
    alice.stop()
    members["alice"].signal("CONT" if CONTROL else "STOP", 1)
    alice.start()
    delete(alice, NAME, log, 0)
    members["alice"].signal("CONT", 1)
    await_name(alice, bob)
    told = alice.ask("GET", "/v1/messages/k?wait=20", log)
    judge(told.outcome == "unknown", f"once the name is known, the key is {told}")
    again = delete(alice, NAME, log)
    judge(again.outcome != "not_sent", f"a second DELETE gets {again}")


def test_stored_repeat_voids_a_lost_try_that_the_ledgers_gateway_has_lost_too() -> None:
    """The manual lets the disk of a receiver with a ledger go back."""
    start_network()
    bank, books = Bank(ledger=True, pause=10), Application()
    machine, far = Machine("alice", is_witnessed=True), Machine("bob", is_witnessed=True)
    alice, other, ledger = machine.gateway, Gateway("bob", books, start=False), far.gateway
    ledger.stop()
    ledger.command += ["--deliver-to", f"http://127.0.0.1:{bank.port}/", "--ledger", "books"]
    ledger.start()
    far.take_snapshot()
    shutil.move(WORK / "snapshot", WORK / "far")
    sites, deadline = [other, ledger], time.time() + 3600
    machine.take_snapshot()
    headers = ["Content-Length: 7", f"Tessa-Log: {alice.log_id()}"]
    submit(alice, sites, "k", deadline, timeout=30, wait="3")
    machine.roll_back()
    shutil.move(WORK / "far", WORK / "snapshot")
    far.roll_back()
    other.start()
    told = alice.post(sites, "k", headers=headers, deadline=deadline + 1)
    time.sleep(10)
    count = len(books.deliveries) + len(bank.booked())
    judge(count != 1, f"booked {count} times; {told}")
