"""An example's payer is run again once its gateway has forgotten the key, and the receiver has no memory of it.

Control: it is run again at once.
"""

import time

import pytest

from examples.banks import LANGUAGES, payment_file, run_payer, settle
from gateway_log.retiring import Retiring
from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need


@pytest.mark.long
def test_payer_run_again_after_keep_pays_once() -> None:
    start_network()
    application = Application(settle)
    alice, bob = Retiring("alice", WORK / "log"), Gateway("bob", application)
    runs = [(it, alice, bob, payment_file(it)) for it in LANGUAGES]
    need(all(run_payer(*run)().code == 0 for run in runs), "a first run failed")
    if not CONTROL:
        # Their deadlines pass.
        time.sleep(61)
        alice.warm(bob)
        alice.retire_segments()
        need(not any(map(alice.outcome, LANGUAGES)), "the keys are still known")
        bob.stop()
        shell("rm -r bob/data/payments bob/had-log")
        bob.start()
    said = [run_payer(*run)().said for run in runs]
    keys = tuple(it.key for it in application.deliveries if it.key in LANGUAGES)
    judge(keys != LANGUAGES or "not_sent" in str(said), f"booked: {keys}; the second runs say {said}")
