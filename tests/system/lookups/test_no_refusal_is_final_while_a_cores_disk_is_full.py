"""A refusal by policy is not final while a core cannot save the allowed way (L7).

The core's disk is full when the shop's direct link to it first comes up. The bank must avoid the shop's other parent.
Control: the disk has room.
"""

import time

import pytest

from harness.disks import Disk
from harness.setting import CONTROL, write
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally, wait
from harness.verdict import judge, say


@pytest.mark.long
def test_no_refusal_is_final_while_a_cores_disk_is_full() -> None:
    net = Network()
    house, other = (net.member(name, core=True, replicas=1) for name in ("house", "other"))
    bank, rival, shop = (net.member(name, replicas=1) for name in ("bank", "rival", "shop"))
    for upper, lower in ((house, other), (house, bank), (house, rival), (rival, shop)):
        net.link(upper, lower)
    direct = net.link(other, shop)
    direct.cut()
    disk, data = Disk(), other.replicas[0].data
    data.parent.mkdir(parents=True)
    data.symlink_to(disk.path)
    net.start()
    wait_for_paths(bank, shop)
    till, teller = shop.receive(), bank.receive()
    policy = write("policy.yaml", f'acl: ["- {rival.isd_as}", "+"]\n')
    options = f"--policy {policy} --timeout 2"
    time.sleep(8)

    def is_noticed():
        """The rival's restarts use up what is left of the log's last page."""
        rival.stop()
        time.sleep(2)
        rival.start()
        time.sleep(1)
        return "cannot write" in other.replicas[0].health()

    if not CONTROL:
        disk.fill()
        wait("the alarm", is_noticed, 90)
        wait_for_paths(bank, shop)
    for router in direct.ends:
        router.heal()
    wait("a payment from the shop", lambda: shop.send(teller, options) == "acknowledged", 30)
    time.sleep(8)
    say(f"the core's /health: {other.replicas[0].health()}")
    seen = sample(lambda: bank.send(till, options), 10, 0.5)
    say(tally(seen))
    false = [it for it in seen if "no allowed path is known;" in it or "the policy forbids every path" in it]
    judge(false, f"8 to 18 s after the shop paid over the link: {tally(false)}", "no refusal was final")
