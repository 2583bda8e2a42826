"""Names lapse while an application works on a payment for 8 s. The payer must learn its verdict then, not at the timeout.

Control: the root holders' replicas stay up.
"""

import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge
from names.named import NAME, publish


@pytest.mark.long
def test_lapse_holds_up_no_verdict() -> None:
    def status(delivery):
        if delivery.key == "slow":
            for core in () if CONTROL else ("core1", "core2"):
                members[core].signal("KILL", 1)
            time.sleep(8)
        return 200

    members = start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(status))
    publish([bob], alice)
    alice.warm(NAME)
    reply = alice.post(NAME, "slow", timeout=30)
    judge(reply.status != 200 or reply.took > 20, f"it got {reply}")
