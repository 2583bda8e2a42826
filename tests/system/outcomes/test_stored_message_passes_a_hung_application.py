"""A stored message reaches a ledger's second instance while the application behind the first hangs.

It is stored for 130 s, which allows three rounds. The second instance voids each at once. Control: the first instance's
application answers 502.
"""

import time

import pytest

from harness.applications import Application
from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge


@pytest.mark.long
def test_stored_message_passes_a_hung_application() -> None:
    start_network()
    hung, ledger = Application(lambda it: time.sleep(0 if CONTROL else 999) or 502), Bank(ledger=True)
    alice, instances = Gateway("alice"), [Gateway("bob", it.port, ledger=True) for it in (hung, ledger)]
    alice.warm(instances[1])
    alice.post(instances, "key", deadline=time.time() + 130)
    wait("an outcome", lambda: alice.outcome("key", wait=10) != "unknown", 120)
    reply = alice.ask("GET", "/v1/messages/key")
    judge(reply.outcome != "acknowledged", f"{reply}; the first application got {len(hung.deliveries)} requests")
