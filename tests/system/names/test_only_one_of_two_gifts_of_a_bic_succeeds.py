"""Two members hold roots of one domain. Each gives the same free BIC to another member at the same time, without --move.

Commands take turns, so one must be refused: no BIC is taken from its member unasked. Control: they are a second apart.
"""

import time

from harness import joining
from harness.commands import tessa
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import Later
from harness.verdict import judge, need, say


def test_only_one_of_two_gifts_of_a_bic_succeeds() -> None:
    net = Network()
    roots = [net.member(it, core=True) for it in ("house1", "house2")]
    banks = [net.member(it) for it in ("bank1", "bank2")]
    for ends in (roots, *zip(roots, banks, strict=True)):
        net.link(*ends)
    net.ca, net.trc = roots[0], joining.found(roots, roots)
    for member in net.members:
        net.enrol(member)
    for member in net.members:
        member.start()
    wait_for_paths(*banks)

    def give(bic, side):
        time.sleep(side * CONTROL)
        return tessa(f"name give {bic} {banks[side].isd_as} --net {roots[side].name}", check=False)

    both = []
    for bic in (f"BANKDEF{it}" for it in "ABCDE"):
        done = [it.result() for it in [Later(give, bic, side) for side in (0, 1)]]
        say([f"exit {it.returncode}: {it.stdout.strip()}" for it in done])
        both += [bic] * all(it.returncode == 0 for it in done)
    time.sleep(2)
    shown = tessa("name show --net bank1").stdout
    say(shown)
    need(shown, "no BIC was given")
    judge(
        both,
        f"{len(both)} of 5 BICs were confirmed to both members, and one of them has lost each",
        "one command was refused each time",
    )
