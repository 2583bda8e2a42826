"""A link that has flapped is not held down once the member's other way is cut above its other parent.

The bank has a link to the house, and one to a carrier below the house. A delay depends on when the next round is due,
so there are up to three tries. Control: the bank's own link to the carrier is cut instead.
"""

import time

import pytest

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults

LIMIT_SECONDS = 7


@pytest.mark.long
def test_flapping_link_is_used_after_a_cut_further_up() -> None:
    net = Network()
    house, bank, carrier = net.member("house"), net.member("bank"), net.member("carrier")
    direct, above, below = net.link(house, bank), net.link(house, carrier), net.link(carrier, bank)
    net.enrol().start()
    payer, payee = house.host(), bank.host()
    payer.first_payment(payee)
    net.flap(direct, 8)
    stalls = []
    while len(stalls) < (1 if CONTROL else 3) and max(stalls, default=0) <= LIMIT_SECONDS:
        net.flap(direct)
        payer.first_payment(payee)
        net.cut(below if CONTROL else above)
        time.sleep(2)
        stalls.append(2 + wait("payments", lambda: payer.pays(payee, timeout=0.5), 60))
        net.mend(below if CONTROL else above)
        time.sleep(3)
    judge_faults(
        max(stalls) > LIMIT_SECONDS
        and f"the bank's only way to a core was up at both routers, but no payment passed for {max(stalls):.1f} s "
        f"(expected no hold)",
        f"payments passed again within {max(stalls):.1f} s of the cut",
    )
