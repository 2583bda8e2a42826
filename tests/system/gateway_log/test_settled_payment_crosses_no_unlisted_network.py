"""A payment that is acknowledged is still sent 10 s later, across a network that its reply and audit line lack.

The first of a ledger's two instances is cut off, so the second takes the payment. The offer to the first is given up,
but not ended. Then the first returns, and the payer's traffic moves to core2. Control: the first is not cut off.
"""

import time

from harness.domains import cut
from harness.firewall import drop, heal
from harness.gateways import MEMBERS, Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need
from names.ledgers import Door, Ledger


def check():
    ledger, states = Ledger(), [WORK / it for it in ("payer", "first", "second")]
    doors, alice = [Door(ledger), Door(ledger)], Gateway("alice", state=states[0])
    both = [Gateway("bob", door, ledger=True, state=state) for door, state in zip(doors, states[1:])]
    for it in both:
        alice.warm(it)
    core2 = drop("ip daddr 127.1.1.0/24", "ip daddr 127.1.3.0/24")
    for _ in range(20):
        time.sleep(0.2)
        alice.warm(both[0])
    port = both[0].address.split(":")[-1].split("/")[0]
    first = drop(f"udp dport {1 if CONTROL else port}")
    reply, paid = alice.pay(both, "payment", timeout=55), time.time()
    need(MEMBERS["core2"] not in reply.body["networks"], "core2 should be out of use")
    heal(core2)
    time.sleep(6)
    cut(2)
    alice.warm(both[1])
    time.sleep(3)
    heal(first)
    got = wait_for(lambda: doors[0].got("payment"), 15)
    time.sleep(1)
    sent, *received = ([it for it in logged(state) if it["key"] == "payment"] for state in states)
    crossed = {network for lines in received for it in lines for network in it["networks"] or ()}
    lacks = crossed - {network for it in sent for network in it["networks"]}
    when = f"{got.at - paid:.0f} s after the outcome" if got else "never"
    return (
        bool(lacks),
        f"the first instance got it {when}; the payer's record lacks {lacks or 'nothing'} (estimated: {sent[-1].get('estimated')})",
    )


def test_settled_payment_crosses_no_unlisted_network() -> None:
    start_network()
    judge(*check())
