"""The examples book payments, and never their answers.

Two members each run an example's `receive`. Alice POSTs one payment to Bob, and later Bob one of his own to Alice, with
the same reference ("keys of different members may be equal"). Each ledger must hold exactly the payment that its member
was sent, and the exchange must end. Control: Alice's first payment is left out, and Bob's goes out through a gateway
that takes no answers.
"""

import time

import pytest

from harness.applications import example
from harness.gateways import Gateway, logged, start_network
from harness.setting import BIN, CONTROL, PORTS, WORK
from harness.timing import wait_for
from harness.verdict import judge, need

PAYMENT = (BIN / "checkout" / "examples" / "payment-0001.xml").read_bytes()


def member(language, name):
    port, ledger, state = next(PORTS), WORK / f"{language}-{name}", WORK / f"{language}-{name}.log"
    gateway = Gateway(name, port, state=state, ledger=True)
    example(language, "init", ledger)
    program = example(language, "receive", f"127.0.0.1:{port}", ledger)
    return gateway, ledger, state, program


def booked(ledger):
    return [it.read_bytes() for it in ledger.iterdir() if not it.name.startswith(".")]


def pay(sender, receiver):
    headers = [f"Content-Length: {len(PAYMENT)}", "Content-Type: application/xml"]
    return sender.post(receiver, "payment-0001", PAYMENT, headers=headers)


def faults_of(language):
    alice, alices, state, first = member(language, "alice")
    bob, bobs, _, second = member(language, "bob")
    faults = []
    if not CONTROL:
        need(pay(alice, bob).status == 200 and wait_for(lambda: booked(bobs) == [PAYMENT], 5), "no payment")
        time.sleep(3)
        if booked(alices):
            faults.append("Bob's pacs.002 is booked as a payment to Alice")
        if (messages := len(logged(state))) > 10:
            faults.append(f"one payment caused {messages} messages in 3 s")
    reply = pay(Gateway("bob") if CONTROL else bob, alice)
    if not wait_for(lambda: PAYMENT in booked(alices), 3):
        faults.append(f"Bob's own payment got {reply.status} and is not booked")
    first.kill()
    second.kill()
    return [f"{language}: {', '.join(faults)}"] if faults else []


@pytest.mark.long
def test_answer_is_not_booked_as_a_payment() -> None:
    start_network()
    faults = faults_of("python") + faults_of("java")
    judge(bool(faults), "; ".join(faults) or "both examples booked the payments, and nothing else")
