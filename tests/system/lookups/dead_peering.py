"""A member below a peering link that has been signed down."""

from harness.spaces import Link, Member, Network, wait_for_paths
from harness.timing import wait_for


def below_a_dead_peering_link() -> tuple[Member, Member, Link]:
    """A and B peer, and C, with three replicas, is A's child. Returns C, B and the link."""
    net = Network()
    core, a = net.member("K", core=True, replicas=1), net.member("A", replicas=1)
    b, below = net.member("B", replicas=1), net.member("C")
    net.link(core, a), net.link(core, b), net.link(a, below)
    peering = net.link(a, b, "peer")
    net.start()
    wait_for_paths(below, b, 2)
    peering.cut()
    wait_for(lambda: peering.number in b.replicas[0].status()["links_down"], 5, "the signed link state", gap=0.1)
    return below, b, peering
