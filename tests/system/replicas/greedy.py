"""A machine that opens very many connections to its member's replica."""

import resource

from harness.commands import shell
from harness.spaces import Member, Network, wait_for_paths


def with_a_greedy_machine() -> tuple[Member, Member, str]:
    """A and B are children of one core. Returns them, and the address of one more machine at A."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
    network = Network()
    core = network.member("K", core=True, replicas=1)
    a, b = network.member("A", replicas=1), network.member("B", replicas=1)
    network.link(core, a)
    network.link(core, b)
    network.start()
    wait_for_paths(a, b)
    greedy = f"10.{a.number}.0.101"
    shell(f"ip addr add {greedy}/24 dev lan{a.number}")
    return a, b, greedy
