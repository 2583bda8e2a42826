"""One of a member's two routers dies. Its first payment to a member that it has yet to look up takes under 1 s.

That depends on the router by which a replica happens to ask, so six members try at once. Control: no router dies.
"""

import time

import pytest

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import Fault, judge, need


@pytest.mark.xfail(raises=Fault, reason="NA-2: the lookup waits for a question that left by the dead router")
def test_first_payment_after_a_routers_death_is_prompt() -> None:
    net = Network()
    cores = [net.member(name, core=True) for name in ("north", "south")]
    banks = [net.member(f"bank{it}", routers=2, replicas=3) for it in range(6)]
    others = [net.member(name) for name in ("known", "stranger")]
    net.link(*cores)
    for router, core in enumerate(cores):
        for member in banks + others:
            net.link(core, member, (0, router if member in banks else 0))
    net.enrol().start()
    for near, far in (*((it, others[0]) for it in banks), others):
        wait("four paths", lambda: near.paths(far).count(far.ia) >= 4, 60)
    payers, (known, stranger) = [it.host() for it in banks], (it.host() for it in others)
    for payer in payers:
        payer.first_payment(known)
    time.sleep(7)
    for bank in [] if CONTROL else banks:
        bank.routers[0].kill()
    time.sleep(0.1)
    payments = [(payer, payer.submit(stranger)) for payer in payers]
    need(all(payer.outcomes([it])["acknowledged"] for payer, it in payments), "a payment failed")
    took = sorted(round(payer.ends[it][1], 2) for payer, it in payments)
    judge(took[-1] >= 1, f"they took {took} s", f"they took {took} s")
