"""A repaired peering link is used although the payee can register no new segment (L7, L10).

P and Q peer, and A's policy allows only that way to Q's child B. The peering link is cut, all of B's replicas die, and
the link returns. The control leaves the peering link up.
"""

import signal
import time

import pytest

from harness.setting import CONTROL, WORK
from harness.spaces import Network, must_send, wait_for_paths
from harness.timing import sample, tally, wait_for
from harness.verdict import fault, held, say


@pytest.mark.long
def test_repaired_peering_link_is_found_without_the_payees_replicas() -> None:
    net = Network()
    core = net.member("K", core=True, replicas=1)
    p, q, a = (net.member(name, replicas=1) for name in "PQA")
    b = net.member("B")
    net.link(core, p), net.link(core, q), net.link(p, a), net.link(q, b)
    peering = net.link(p, q, "peer")
    net.start()
    wait_for_paths(a, b, 2)
    address = b.receive()
    must_send(a, address)
    (WORK / "policy.yaml").write_text(f'acl: ["- {core.isd_as}", "+"]\n')
    time.sleep(8)
    if not CONTROL:
        peering.cut()
    time.sleep(6)
    for replica in b.replicas:
        replica.stop(signal.SIGKILL)
    time.sleep(3)
    for router in peering.ends:
        router.heal()
    wait_for(lambda: not any(it.replicas[0].status()["links_down"] for it in (p, q)), 10, "the link's return", gap=0.1)
    time.sleep(8)

    outcomes = sample(lambda: a.send(address, "--policy policy.yaml"), 35, gap=1)
    say(f"without the policy: {a.send(address)}")
    if set(outcomes) != {"acknowledged"}:
        fault(f"expected payments over the peering link, which is up; got {tally(outcomes)}")
    held(f"all {len(outcomes)} payments crossed the peering link")
