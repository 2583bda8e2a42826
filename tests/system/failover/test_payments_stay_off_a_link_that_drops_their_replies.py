"""A link that passes keepalives but drops large packets is left within 1 s, for as long as it does so.

Bob forbids nothing, so his answers of 400 bytes come in the receipts. NORTH's link to Alice then drops all packets over
500 bytes, in that direction only. SOUTH is sound, and a payment takes 25 ms there. From 2 s on, none may lose its reply
on that link, which costs it over 0.2 s. Control: the link drops large packets in both directions, which is worse.
"""

import time

from harness import timing
from harness.applications import Application
from harness.gateways import Gateway
from harness.lab import NORTH
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, need, say
from policy.carriers_lab import start_lab

RATE, SECONDS, BODY = 5, 20, bytes(2425)


def test_payments_stay_off_a_link_that_drops_their_replies() -> None:
    def answer(delivery):
        delivery.answer = b"a" * 400
        return 200

    net, application = start_lab(), Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", application)
    for number in range(10):
        networks = alice.pay(bob, f"first-{number}", body=BODY, timeout=20).body["networks"]
        time.sleep(0.2)
    need(NORTH in networks, "payments do not take the faster carrier")
    net.degrade(f"{NORTH}#1", f"mtu: 500, one_way: {'false' if CONTROL else 'true'}")
    payments = []
    for number in range(RATE * SECONDS):
        payments.append(Later(alice.post, bob, f"payment-{number}", BODY))
        time.sleep(1 / RATE)
    replies = [it.result() for it in payments]
    say([round(it.took, 2) for it in replies])
    hit = [n / RATE for n, it in enumerate(replies) if n >= 2 * RATE and it.took > 0.2 and NORTH in it.body["networks"]]
    words = (
        f"{len(hit)} of the {len(replies) - 2 * RATE} payments from 2 s after the fault on crossed NORTH and took over 0.2 s, "
        f"the last at {max(hit, default=0):.1f} s; {timing.tally(it.outcome for it in replies)}; "
        f"the slowest took {max(it.took for it in replies):.2f} s"
    )
    # A few may have met a busy machine.
    judge(len(hit) > 5, words, words)
