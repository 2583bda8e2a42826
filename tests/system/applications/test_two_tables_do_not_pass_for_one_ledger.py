"""Two services have a table each, although their gateways are told --one-ledger. Two sites do too, under one --ledger.

No key may be booked twice, or be called not_sent once it is booked. Control: there is one table.
"""

from types import SimpleNamespace

import pytest

from harness.bank import Bank
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import Later, wait
from harness.verdict import Fault, judge, judge_faults, need
from names.named import NAME, publish

STATEMENTS = SimpleNamespace(address="statements@BANKDEFF")


def banks(pause: float = 0) -> tuple[Bank, Bank]:
    start_network()
    first = Bank(ledger=True, pause=pause)
    return first, first if CONTROL else Bank(ledger=True)


def instance(books: Bank, archive: Bank, name: str) -> Gateway:
    gateway = Gateway("bob", books, state=WORK / name, ledger=True, start=False)
    gateway.command += ["--deliver-to", f"statements@*=http://127.0.0.1:{archive.port}/statements", "--one-ledger"]
    gateway.start()
    return gateway


def publish_both(payments: Gateway, statements: Gateway, *payers: Gateway) -> None:
    publish([payments], payers[0])
    tessa(f"name publish {STATEMENTS.address} {statements.address} --ahead --net bob")
    for it in payers:
        wait("the second name", lambda it=it: it.ask("GET", f"/v1/names/{STATEMENTS.address}").status == 200, 20)


def test_second_table_books_no_key_again() -> None:
    books, archive = banks()
    first, second = instance(books, archive, "a"), instance(books, archive, "b")
    east, west = Gateway("alice", state=WORK / "east"), Gateway("alice", state=WORK / "west")
    publish_both(first, second, east, west)
    east.warm(second)
    east.pay(NAME, "key", timeout=20)
    reply = west.post(STATEMENTS, "key", timeout=20 if CONTROL else 3)
    times, health = sum(len(it.booked().get("key", [])) for it in {books, archive}), second.health()
    faults = [
        times != 1 and f"it was booked {times} x",
        ("--one-ledger" in health[1]) == CONTROL and f"/health says {health}",
        CONTROL and west.post(STATEMENTS, "other", timeout=20).status != 200 and "the second service gets nothing",
    ]
    judge_faults(faults, f"it was booked once, and the second name got {reply}")


def test_void_for_a_lost_log_asks_each_table() -> None:
    books, archive = banks()
    first, second = instance(books, archive, "a"), instance(books, archive, "b")
    lost, alice = Gateway("alice", state=WORK / "lost"), Gateway("alice", state=WORK / "other")
    publish_both(first, first, lost)
    lost.pay(STATEMENTS, "key", timeout=20)
    log = lost.log_id()
    lost.stop()
    alice.declare_lost(log)
    told = alice.ask("DELETE", f"/v1/messages/key?to={second.address}&wait=20", {"Tessa-Log": log})
    judge(told.outcome != "acknowledged", f"it is booked, and its DELETE says {told}")


@pytest.mark.xfail(not CONTROL, raises=Fault, reason="LD-2: only its name tells which ledger an instance has")
def test_second_database_under_one_name_books_no_key_again() -> None:
    here, there = banks(pause=2)
    sites = [Gateway("bob", bank, state=WORK / name, ledger=True) for name, bank in (("a", here), ("b", there))]
    alice = Gateway("alice")
    for it in sites:
        alice.warm(it)
    paying = Later(alice.post, sites, "key", timeout=20)
    wait("the offer", lambda: alice.ask("GET", "/v1/messages/key").body.get("paths"), 20)
    sites[0].signal("STOP")
    paying.result()
    sites[0].signal("CONT")
    need(alice.outcome("key", 30) == "acknowledged", "the key has not settled")
    sites[0].stop()
    times = sum(len(it.booked().get("key", [])) for it in {here, there})
    judge(times != 1, f"it was booked {times} x")
