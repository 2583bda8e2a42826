"""Answers are whole, and refusals final, after one of three cores is banned (L7, T7).

Nothing that is registered with it can count, since it has signed all of that. Control: a member below it is banned.
"""

import time

import pytest

from harness.commands import tell
from harness.setting import CONTROL, write
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import judge, need, say


@pytest.mark.long
def test_banned_core_leaves_answers_whole() -> None:
    net = Network()
    house, other, rogue = (net.member(name, core=True, replicas=1) for name in ("house", "other", "rogue"))
    bank, shop, small = (net.member(name, replicas=1) for name in ("bank", "shop", "small"))
    for upper, lower in ((house, other), (other, rogue), (house, rogue), (house, bank), (other, shop), (rogue, small)):
        net.link(upper, lower)
    net.start()
    wait_for_paths(bank, shop)
    wait_for_paths(bank, small)
    policy = write("policy.yaml", f'acl: ["- {other.isd_as}", "+"]\n')
    time.sleep(8)

    def look():
        whole = bank.replicas[0].ask_patiently("1-0", shop, fresh=True).whole
        error = bank.paths(shop, f"--policy {policy} --timeout 2").error
        return "whole" if whole else "partial", "final" if "no allowed path is known;" in error else error

    need(("whole", "final") in sample(look, 2), "no whole answer and final refusal before the ban")
    tell(f"ban {(small if CONTROL else rogue).isd_as} --net house")
    time.sleep(12)
    seen = sample(look, 15)
    say(tally(seen))
    judge(
        ("whole", "final") not in seen, f"12 to 27 s after the ban: {tally(seen)}", "answers are whole, refusals final"
    )
