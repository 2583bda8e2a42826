"""A key that was used with another name gets 422, and is not `acknowledged` for a name that never had the message (US-1).

bob serves two BICs. alice sends one key and body to each, through her two gateways. Control: through one.
"""

import threading
import time
from types import SimpleNamespace

import pytest

from harness.applications import Application, example
from harness.bank import Bank
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import BIN, CONTROL, LAST_RELEASE, PORTS, WORK
from harness.timing import Later, wait
from harness.verdict import Fault, judge, need
from names.stored import submit

NAMES = [SimpleNamespace(address=f"notices@{bic}") for bic in ("BANKDEFF", "SUBSDEFF")]


def payers(*payees):
    """alice's two gateways, once they know that each name leads to its payee."""
    east, west = Gateway("alice", state=WORK / "east"), Gateway("alice", state=WORK / "west")
    for name, payee in zip(NAMES, payees, strict=True):
        tessa(f"name give {name.address[-8:]} {MEMBERS['bob']} --net core1")
        tessa("name", "publish", name.address, payee.address, "--ahead", "--net", "bob")
        for gateway in east, west:
            wait("the name", lambda: gateway.ask("GET", f"/v1/names/{name.address}").status == 200, 20)
    return east, east if CONTROL else west


def test_one_key_is_not_acknowledged_for_two_names() -> None:
    start_network()
    application = Application()
    payee = Gateway("bob", application)
    east, west = payers(payee, payee)
    east.pay(NAMES[0], "notice-1")
    payee.kill()
    payee.start()
    reply = west.post(NAMES[1], "notice-1", timeout=20)
    paid = [it.headers.get("tessa-to") for it in application.deliveries]
    judge(reply.status != 422 or paid != [NAMES[0].address], f"{NAMES[1].address}: {reply}; delivered to {paid}")


def test_try_by_address_pays_the_name_of_its_key() -> None:
    start_network()
    payee = Gateway("bob", Application())
    east, west = payers(payee, payee)
    need(east.post(NAMES[0], "k", deadline=time.time() - 1).outcome == "not_sent", "the first try was not late")
    need(submit(east, payee, "k", time.time() + 20, wait="20").status == 200, "the second try failed")
    reply = west.post(NAMES[1], "k", timeout=20)
    judge(reply.status != 422, f"{NAMES[1].address}: {reply}")


def judge_ledger(ledger):
    """Each name leads to an instance of its own. The name that was paid is still acknowledged, and so is an address."""
    start_network()
    port = Bank(ledger=True).port if ledger == "sql" else next(PORTS)
    if ledger != "sql":
        example(ledger, "init", WORK / "books")
        example(ledger, "receive", f"127.0.0.1:{port}", WORK / "books")
    first, second = (Gateway("bob", port, state=WORK / it, ledger=True) for it in "ab")
    east, west = payers(first, second)
    terms = {"body": (BIN / "checkout/examples/payment-0001.xml").read_bytes(), "timeout": 20}
    east.pay(NAMES[0], "k", **terms)
    other = west.post(NAMES[1], "k", **terms)
    again = [Gateway("alice", state=WORK / f"c{n}").post(to, "k", **terms) for n, to in enumerate([second, NAMES[0]])]
    statuses = [it.status for it in [other, *again]]
    judge(statuses != [422, 200, 200], f"the other name, an address and the first name get {statuses}")


def test_ledger_of_the_manual_tells_the_names_apart() -> None:
    judge_ledger("sql")


def test_ledger_in_python_tells_the_names_apart() -> None:
    judge_ledger("python")


def test_ledger_in_java_tells_the_names_apart() -> None:
    judge_ledger("java")


class NamelessBank(Bank):
    def decide(self, method, headers):
        return super().decide(method, {name: it for name, it in headers.items() if name != "tessa-to"})


def judge_second_name(first, second, to=NAMES[0]):
    east, west = payers(first, second)
    east.pay(to, "k", timeout=20)
    reply = west.post(NAMES[1], "k", timeout=20)
    judge(reply.status != 422, f"{NAMES[1].address}: {reply}")


@pytest.mark.xfail(not CONTROL, raises=Fault, reason="US-1: nothing in its reply says that the key was a repeat")
def test_ledger_that_ignores_the_name_acknowledges_no_second() -> None:
    start_network()
    port = NamelessBank(ledger=True).port
    judge_second_name(*(Gateway("bob", port, state=WORK / it, ledger=True) for it in "ab"))


@pytest.mark.upgrade
@pytest.mark.xfail(not CONTROL, raises=Fault, reason="US-1: 0.4 compares no names")
def test_receiver_on_the_last_release_acknowledges_no_second_name() -> None:
    start_network()
    payee = Gateway("bob", Application(), program=LAST_RELEASE)
    judge_second_name(payee, payee)


@pytest.mark.xfail(not CONTROL, raises=Fault, reason="US-1: such a key is bound only to its member")
def test_key_that_was_paid_by_address_is_not_acknowledged_for_a_name_that_leads_elsewhere() -> None:
    start_network()
    port = Bank(ledger=True).port
    first, second = (Gateway("bob", port, state=WORK / it, ledger=True) for it in "ab")
    judge_second_name(first, second, NAMES[0] if CONTROL else first)


def test_key_that_was_paid_by_address_is_not_acknowledged_for_a_name_by_its_own_gateway() -> None:
    """The name is given while the application has the key, and after its verdict."""
    start_network()
    release = threading.Event()
    application = Application(lambda _: release.wait() and 204)
    payee = Gateway("bob", application)
    east, _ = payers(payee, payee)
    paying = Later(east.pay, NAMES[1] if CONTROL else payee, "k", timeout=30)
    wait("the payment", lambda: application.has("k"), 20)
    early = submit(east, NAMES[0], "k", time.time() + 20, wait="0")
    release.set()
    paying.result()
    statuses = [it.status for it in (early, east.post(NAMES[0], "k"))]
    judge(statuses != [422 if CONTROL else 500, 422], f"the name gets {statuses}")
