"""Two gateways of one folder had no --state on the last release, which numbered their logs. Each pays, and is upgraded.

Each must refuse to start, and name --state and its log. With that it has its key and its Tessa address.
Control: there is only one gateway, which needs no option.
"""

import subprocess

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.verdict import judge_faults, need


def starts(gateway, *options):
    gateway.launch(*gateway.command, *options, stdout=subprocess.PIPE, stderr=gateway.log)
    return gateway.process.stdout.readline().strip() == gateway.address


@pytest.mark.upgrade("7ac72b3e")
def test_numbered_logs_of_the_last_release_are_not_passed_over() -> None:
    start_network()
    bob, faults = Gateway("bob", Application()), []
    payers = [Gateway("alice", program=LAST_RELEASE, start=False) for _ in range(1 if CONTROL else 2)]
    for number, payer in enumerate(payers, 1):
        need(starts(payer), "the last release did not start")
        payer.pay(bob, f"paid-{number}", timeout=20)
    for number, payer in enumerate(payers, 1):
        stored, log = payer.log_header(), f"alice/data/payments/{number}"
        need((WORK / log / "head").exists() and payer.stop() == 0, "it has left no such log")
        payer.command[0] = TESSA
        del payer.command[payer.command.index("--bind") :]
        if not CONTROL and (starts(payer) or not all(it in payer.log.read_text() for it in ("name this", log))):
            faults.append(f"without --state, {number} said {payer.log.read_text().splitlines()[-1]}")
            payer.stop()
        need(starts(payer, *([] if CONTROL else ["--state", log])), "it did not come back at its address")
        outcome = payer.ask("DELETE", f"/v1/messages/paid-{number}", stored).outcome
        faults += [f"the key of {number} is {outcome}"] * (outcome != "acknowledged")
    judge_faults(faults, "each has its log")
