"""A key that was open at the upgrade, and is settled as not_sent once both ends have upgraded, can be tried again.

Control: both gateways ran this release from the start.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA
from harness.verdict import judge, need


@pytest.mark.upgrade
def test_key_from_the_last_release_can_be_tried_again_after_settle() -> None:
    start_network()
    statuses, program = {"failed": 500}, TESSA if CONTROL else LAST_RELEASE
    books = Application(lambda it: statuses.pop(it.key, 204))
    alice, bob = Gateway("alice", program=program), Gateway("bob", books, program=program)
    alice.warm(bob)
    need(alice.post(bob, "failed", deadline=time.time() + 3).outcome == "unknown", "it is not open")
    for gateway in bob, alice:
        gateway.stop()
        gateway.command[0] = TESSA
        gateway.start()
    alice.warm(bob)
    time.sleep(6)
    tessa(f"gateway settle --at 127.0.0.1:{bob.port} --from {MEMBERS['alice']} failed not_sent")
    need(alice.outcome("failed", wait=60) == "not_sent", "the payer did not learn it")
    again = alice.post(bob, "failed", deadline=time.time() + 10)
    judge(again.outcome != "acknowledged", f"the new try: {again}")
