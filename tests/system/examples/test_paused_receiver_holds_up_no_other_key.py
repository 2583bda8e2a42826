"""Two copies of an example's receiver share a ledger, as two instances of a name. One is paused while it books a payment.

Later payments, with other keys, name the sound instance first, and must be booked.
Control: the copy is paused between two payments.
"""

import signal
import time

import pytest

from examples.banks import LANGUAGES, Bank, xml
from harness.disks import slow_down
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import judge_faults, need


def fault_of(language):
    alice, paused = Gateway("alice"), Bank(language)
    sound = Bank(language, paused.ledger)
    for bank in sound, paused:
        alice.pay(bank, f"before-{bank.port}", timeout=20, **xml())
    slow = slow_down(paused.receiver.pid, "fsync", 0.4)
    files = set(paused.ledger.iterdir())
    first = Later(alice.post, paused, "first", timeout=20, **xml())
    need(wait_for(lambda: set(paused.ledger.iterdir()) != files, 20, gap=0.005), "the booking did not begin")
    if CONTROL:
        first.result()
    paused.receiver.send_signal(signal.SIGSTOP)
    time.sleep(2)
    replies = [alice.post([sound, paused], f"payment-{n}", timeout=20, **xml()) for n in range(3)]
    health = sound.gateway.health()[0]
    paused.receiver.kill()
    slow.terminate()
    outcomes = [it.outcome for it in replies]
    return set(outcomes) != {"acknowledged"} and f"{language}: the sound instance gives {outcomes}; /health is {health}"


@pytest.mark.long
def test_paused_receiver_holds_up_no_other_key() -> None:
    start_network()
    judge_faults([fault_of(it) for it in LANGUAGES], "the sound instances booked")
