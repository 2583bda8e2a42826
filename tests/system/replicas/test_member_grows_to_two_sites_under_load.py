"""A bank follows docs/operate/growing.md while it pays and is paid, and then loses its first site.

It starts with one router and one replica, adds a router, and goes to three replicas and to five. No message may fail,
and afterwards it must pay a member that it has never looked up. Control: the first site stays.
"""

import time

import pytest

from harness.library import Flow
from harness.machines import Member, Network, Node
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge


def hand_out(member: Member) -> None:
    member.describe()
    for node in member.nodes:
        node.export()
    for host in member.hosts:
        host.grant()


def add_replicas(member: Member) -> None:
    old = list(member.replicas)
    new = [Node(member, f"control-{1 + it}", 11 + it) for it in range(len(old), len(old) + 2)]
    member.replicas += new
    hand_out(member)
    for replica in new:
        replica.start()
    for router in member.routers:
        router.reload()
    for replica in old:
        replica.restart()
        wait(f"{replica} to listen", replica.status)


@pytest.mark.large_buffers
def test_member_grows_to_two_sites_under_load() -> None:
    net = Network()
    house, bank, peer, stranger = map(net.member, ("house", "bank", "peer", "stranger"))
    for child in bank, peer, stranger:
        net.link(house, child)
    net.enrol().start()
    ours, theirs, far = bank.host(), peer.host(), stranger.host()
    ours.first_payment(theirs), theirs.first_payment(ours)
    flows = Flow(ours, theirs), Flow(theirs, ours)

    bank.routers.append(Node(bank, "router-B", 2))
    net.link(house, bank, (0, 1))
    hand_out(bank)
    bank.routers[1].start()
    for node in bank.routers[0], *bank.replicas:
        node.reload()
    house.apply()
    wait("a second path", lambda: bank.paths(peer).count(peer.ia) == 2)
    for _ in range(2):
        net.settle()
        add_replicas(bank)
    net.settle()
    code, said = bank.doctor()

    for node in () if CONTROL else (bank.routers[0], *bank.replicas[:2]):
        node.kill()
    time.sleep(3)
    outcomes = ours.burst(far, count=3, timeout=5) + flows[0].stop() + flows[1].stop()
    words = f"the messages ended as {dict(outcomes)}, and doctor said {said!r}"
    judge(bool(code) or set(outcomes) != {"acknowledged"}, words, words)
