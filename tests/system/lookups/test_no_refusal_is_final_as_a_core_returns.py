"""A refusal by policy is not final before a core that was paused has caught up (L7).

A link below that core comes up during the pause, and opens the only allowed way to the shop. Control: the link comes up
after the pause, and refusals count from 2 s later.
"""

import time

import pytest

from harness.setting import CONTROL, write
from harness.spaces import Network, wait_for_paths
from harness.timing import Later, sample, tally
from harness.verdict import judge, need, say


@pytest.mark.long
def test_no_refusal_is_final_as_a_core_returns() -> None:
    net = Network()
    house, other = (net.member(name, core=True, replicas=1) for name in ("house", "other"))
    bank, rival, upper, lower, shop = (net.member(it, replicas=1) for it in ("bank", "rival", "upper", "lower", "shop"))
    for ends in (
        (house, other),
        (house, bank),
        (house, rival),
        (rival, upper),
        (rival, lower),
        (upper, lower),
        (lower, shop),
    ):
        net.link(*ends)
    line = net.link(other, upper)
    line.cut()
    net.start()
    wait_for_paths(bank, shop)
    till = shop.receive()
    policy = write("policy.yaml", f'acl: ["- {rival.isd_as}", "+"]\n')
    time.sleep(9)

    def mend():
        for router in line.ends:
            router.heal()

    def pay():
        return bank.send(till, f"--policy {policy} --timeout 5")

    other.replicas[0].signal("STOP")
    time.sleep(4)
    if not CONTROL:
        mend()
    time.sleep(10)
    Later(lambda: (time.sleep(2), other.replicas[0].signal("CONT")))
    if CONTROL:
        time.sleep(5)
        mend()
        time.sleep(2)
    seen = [it.result() for it in sample(lambda: Later(pay), 7, 0.2)]
    say(tally(seen))
    need(seen[-1] == "acknowledged", "the allowed way never came")
    false = [it for it in seen if "no allowed path is known;" in it or "the policy forbids every path" in it]
    judge(false, f"over 10 s after the link came up: {tally(false)}", "no refusal was final")
