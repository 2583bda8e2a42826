"""The examples book nothing after its deadline.

An example's `receive` has a slow disk: each open and sync takes 4 s. A payment has timeout=1. It must not be booked
late, and its outcome must settle and agree with the ledger. Control: the disk is not slow.
"""

import time

import pytest

from harness.applications import example
from harness.disks import slow_down
from harness.gateways import Gateway, start_network
from harness.setting import BIN, CONTROL, PORTS, WORK
from harness.timing import wait_for
from harness.verdict import judge, need

PAYMENT = (BIN / "checkout" / "examples" / "payment-0001.xml").read_bytes()
HEADERS = [f"Content-Length: {len(PAYMENT)}", "Content-Type: application/xml"]


def faults_of(language):
    port, ledger = next(PORTS), WORK / f"{language}-ledger"
    alice, bob = Gateway("alice"), Gateway("bob", port, ledger=True)
    example(language, "init", ledger)
    receiver = example(language, "receive", f"127.0.0.1:{port}", ledger)

    def is_booked(reference):
        return any(ledger.glob(f"[!.]* {reference}"))

    alice.pay(bob, "before", body=PAYMENT, headers=HEADERS)
    need(is_booked("before"), "the first payment was not booked")
    time.sleep(1)
    tracer = None if CONTROL else slow_down(receiver.pid, "openat,fsync,fdatasync", 4)
    outcome = alice.post(bob, "slow", PAYMENT, timeout=1, headers=HEADERS).outcome
    if tracer:
        time.sleep(4)
        outcome = alice.void("slow", wait=0)
        tracer.terminate()
    outcome = alice.outcome("slow", 30) if outcome == "unknown" else outcome
    is_in = wait_for(lambda: is_booked("slow"), 5)
    faults = [f"{language}: {outcome}, and booked: {is_in}"] * (outcome != ("acknowledged" if is_in else "not_sent"))
    if is_in and tracer:
        faults.append(f"{language}: it booked the payment after Tessa-Deadline")
    receiver.kill()
    return faults


@pytest.mark.long
def test_nothing_is_booked_after_the_deadline() -> None:
    start_network()
    faults = faults_of("python") + faults_of("java")
    judge(bool(faults), "; ".join(faults) or "neither example booked a payment late, and both outcomes are true")
