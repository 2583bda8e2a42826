"""A flow takes up a peering link that was down when it began.

A gateway makes its first payment to B while the peering link A-B is down. The link returns, and stays up for 40 s. F6,
L8: the flow must return to that path, its fastest and its only spare. Then A's parent link is cut, and B6 asks that
payments go on over the peering link. The control leaves the peering link up throughout.
"""

import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally, wait_for
from harness.verdict import fault, held, say


@pytest.mark.long
def test_flow_returns_to_a_repaired_peering_link() -> None:
    net = Network()
    core = net.member("K", core=True)
    a, b = net.member("A"), net.member("B")
    above_a = net.link(core, a, latency_ms=20)
    net.link(core, b, latency_ms=20)
    peering = net.link(a, b, "peer")
    net.start()
    wait_for_paths(a, b, 2)
    address = b.receive()
    if not CONTROL:
        peering.cut()
    time.sleep(8)

    def timed():
        began = time.monotonic()
        return pay()["outcome"], round(time.monotonic() - began, 1)

    pay = a.gateway(address)
    # A new route may look once more by itself. Let that pass, with sets read after the cut.
    a.paths(b, "--fresh")
    time.sleep(25)
    for router in peering.ends:
        router.heal()
    wait_for(lambda: not any(it.replicas[0].status()["links_down"] for it in (a, b)), 10, "the link's return", gap=0.1)
    by_core = sample(lambda: core.isd_as in pay()["networks"], 40)
    say(f"payments that crossed the core in the 40 s after the return: {tally(by_core)}")

    above_a.cut()
    after = sample(timed, 15)
    say(f"after the cut above A, outcomes and seconds: {tally(after)}")
    if by_core[-1] or any(outcome != "acknowledged" or seconds > 1 for outcome, seconds in after):
        fault(
            f"expected payments on the peering link 40 s after its return; the last crossed the core: {by_core[-1]}; "
            f"after the cut above A, outcomes and seconds: {tally(after)}"
        )
    held("payments returned to the peering link, and outlasted the cut above A")
