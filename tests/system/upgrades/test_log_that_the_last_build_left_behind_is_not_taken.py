"""A gateway whose --state is left out does not start, also if the last build has left a trial log in its folder.

On 4f7809c1 it ran once without --state, and then with it. It is upgraded and pays. Control: there was no trial.
"""

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import BIN, CONTROL, TESSA
from harness.verdict import Unsure, held, judge, need


@pytest.mark.needs_release("4f7809c1")
def test_log_that_the_last_build_left_behind_is_not_taken() -> None:
    start_network()
    alice, bob = Gateway("alice", program=str(BIN / "tessa-4f7809c1"), start=False), Gateway("bob", Application())
    if not CONTROL:
        alice.start()
        alice.stop()
    alice.command += ["--state", "disk"]
    alice.start()
    alice.warm(bob)
    alice.stop()
    alice.command[0] = TESSA
    alice.start()
    alice.pay(bob, "paid", timeout=20)
    alice.stop()
    del alice.command[-2:]
    try:
        alice.start()
    except Unsure:
        need("--state" in alice.log.read_text(), "it did not start, for another reason")
        held("it does not start")
    void = alice.void("paid")
    judge(void == "not_sent", f"it starts; /health {alice.health()}; DELETE of a booked key: {void}")
