"""One of the payer's three replicas is cut off from its siblings and its router; hosts still reach it. Then a BIC moves.
From 10 s later, `tessa send` pays to the name 20 times. The other two replicas, and the whole network, know the new owner.

No payment may reach the former owner. Control: the replica is not cut off.
"""

import time

from harness.commands import tessa
from harness.process import Program
from harness.setting import CONTROL, WORK
from harness.spaces import Network, part, wait_for_paths
from harness.timing import tally, wait_for
from harness.verdict import judge, need, say

NAME = "payments@BANKDEFF"


def test_cut_off_replica_has_no_former_owner_paid() -> None:
    net = Network()
    house = net.member("house", core=True)
    former, new, payer = (net.member(it) for it in ("former", "new", "payer"))
    for member in (former, new, payer):
        net.link(house, member)
    net.start()
    wait_for_paths(payer, former)
    tessa(f"name give BANKDEFF {former.isd_as} --net house")
    for member in (former, new):
        wait_for_paths(payer, member)
        address = Program("recv", "--net", member.folder, "--out", f"inbox-{member.name}").first_line()
        tessa(f"name publish {NAME} {address} --ahead --net {member.name}")
    wait_for(lambda: payer.send(NAME) == "acknowledged", 10, "a first payment")

    def received(member):
        return len(list((WORK / f"inbox-{member.name}").iterdir()))

    lone = payer.replicas[2]
    if not CONTROL:
        part([lone], [it for it in payer.nodes if it is not lone])
    time.sleep(1)
    tessa(f"name give BANKDEFF {new.isd_as} --move --net house")
    time.sleep(10)
    say(f"show at the payer: {tessa(f'name show {NAME} --net payer').stdout.strip()}")
    say(f"replica 3: {lone.health()}")
    before = received(former)
    say(tally(payer.send(NAME) for _ in range(20)))
    wrong = received(former) - before
    need(wrong or received(new), "nothing was paid")
    judge(wrong, f"10 s after the move, the former owner was paid {wrong} times of 20", "only the new owner was paid")
