"""An example's payer is run again after both gateways have lost their logs.

With a ledger, it gets the same answer. With none, it may say that it cannot tell, but must neither pay again nor say
`not_sent`. Control: the gateways keep their logs.
"""

import shutil

import pytest

from examples.banks import LANGUAGES, Bank, payment_file, run_payer, settle
from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge_faults, need


@pytest.mark.long
def test_payer_run_again_on_a_new_log_pays_once() -> None:
    start_network()
    application = Application(settle)
    alice, plain, bank = Gateway("alice"), Gateway("carol", application), Bank("python")
    runs = [(it, alice, to, payment_file(f"{it}-{to.port}")) for it in LANGUAGES for to in (plain, bank)]
    firsts = [run_payer(*run)() for run in runs]
    need(all(it.code == 0 for it in firsts), f"a first run failed: {firsts}")
    for member, gateway in ("alice", alice), ("carol", plain), ("bob", bank.gateway):
        gateway.command += ["--lost-log", gateway.log_id()]
        gateway.stop()
        if not CONTROL:
            shutil.rmtree(WORK / member / "data" / "payments")
            (WORK / member / "had-log").unlink()
        gateway.start()
    faults = []
    for run, first in zip(runs, firsts, strict=True):
        second = run_payer(*run)()
        if second != first and (run[2] is bank or "not_sent" in second.said):
            faults.append(f"{run[3].name}: {second}")
    keys = [it.key for it in application.deliveries]
    judge_faults([*faults, len(keys) != 2 and f"booked: {keys}"], "each was booked once, and no outcome is false")
