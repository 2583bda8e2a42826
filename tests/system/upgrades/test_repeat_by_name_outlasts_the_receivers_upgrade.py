"""A key is paid by name while the receiver runs 0.4, which records no name. It has no ledger.

It is upgraded, and the same request is repeated: through a second gateway, or through the first after its disk has
gone back. It must not get 422 (TC-1). Control: both ends run this release from the start.
"""

import pytest

from gateway_log.machine import Machine
from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.timing import wait
from harness.verdict import judge
from names.test_one_key_is_not_acknowledged_for_two_names import NAMES

pytestmark = pytest.mark.upgrade

NAME = NAMES[0]


def set_up(*payers):
    books = Application()
    bob = Gateway("bob", books, program=TESSA if CONTROL else LAST_RELEASE)
    tessa(f"name give {NAME.address[-8:]} {MEMBERS['bob']} --net core1")
    tessa("name", "publish", NAME.address, bob.address, "--ahead", "--net", "bob")
    for payer in payers:
        wait("the name", lambda: payer.ask("GET", f"/v1/names/{NAME.address}").status == 200, 20)
    return books, bob


def upgrade(gateway):
    gateway.stop()
    gateway.command[0] = TESSA
    gateway.start()


def test_repeat_by_name_through_a_second_gateway_outlasts_the_receivers_upgrade() -> None:
    start_network()
    east, west = Gateway("alice", state=WORK / "east"), Gateway("alice", state=WORK / "west")
    books, bob = set_up(east, west)
    east.pay(NAME, "k", timeout=20)
    upgrade(bob)
    reply = west.post(NAME, "k", timeout=20)
    judge(
        reply.status != 200, f"booked {len(books.deliveries)} time; the repeat gets {reply}; GET: {west.outcome('k')}"
    )


def test_repeat_by_name_after_a_rollback_outlasts_the_receivers_upgrade() -> None:
    start_network()
    machine = Machine("alice")
    alice = machine.gateway
    books, bob = set_up(alice)
    machine.take_snapshot()
    log = alice.log_header()
    alice.pay(NAME, "k", timeout=20)
    upgrade(bob)
    machine.roll_back()
    wait("the name", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 200, 20)
    reply = alice.post(NAME, "k", timeout=20, headers=["Content-Length: 7", f"Tessa-Log: {log['Tessa-Log']}"])
    told = alice.outcome("k"), alice.void("k")
    judge(reply.status != 200, f"booked {len(books.deliveries)} time; the repeat gets {reply}; GET and DELETE: {told}")
