"""A gateway leaves the log in its host's folder for an empty one, with --state and --new-log, and makes a payment.

If --state is then left out, it may refuse, but must not call the paid key not sent. Control: --state is given.
"""

import subprocess

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import held, judge, need


def test_log_that_a_new_one_replaced_is_not_taken() -> None:
    start_network()
    alice, bob, state = Gateway("alice"), Gateway("bob", Application()), ["--state", str(WORK / "log")]
    first = alice.command
    alice.stop()
    alice.command = [*first, *state, "--new-log"]
    alice.start()
    alice.pay(bob, "paid", timeout=20)
    alice.stop()
    alice.launch(*first, *(state if CONTROL else []), stdout=subprocess.PIPE, stderr=alice.log)
    if alice.process.stdout and alice.process.stdout.readline():
        outcome = alice.void("paid")
        judge(outcome != "acknowledged", f"the paid key is {outcome}")
    need(not CONTROL, "the gateway did not start")
    held("it refused")
