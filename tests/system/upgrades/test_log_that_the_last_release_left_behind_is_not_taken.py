"""A gateway whose --state is left out does not start, also if the last release has left a trial log in its folder.

On the last release it ran once without --state, and then with it. It is upgraded and pays. Control: there was no trial.
"""

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA
from harness.verdict import Unsure, held, judge, need


@pytest.mark.upgrade
def test_log_that_the_last_release_left_behind_is_not_taken() -> None:
    start_network()
    alice, bob = Gateway("alice", program=LAST_RELEASE, start=False), Gateway("bob", Application())
    if not CONTROL:
        alice.start()
        alice.stop()
    alice.command += ["--state", "disk"] + ["--new-log"] * (not CONTROL)
    alice.start()
    alice.warm(bob)
    alice.stop()
    alice.command = [TESSA, *(it for it in alice.command[1:] if it != "--new-log")]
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
