"""A link that a carrier has removed leaves all lookups (B7).

The carrier is no core. It takes its only link to the child B out of topology.json, and makes a rolling restart. B's own
link state has no way out. The control removes the link by a reload.
"""

import time

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.timing import sample, tally, wait_for
from harness.verdict import fault, held, say


def test_removed_child_link_leaves_answers() -> None:
    net = Network()
    core = net.member("K", core=True)
    a, carrier, b = net.member("A", replicas=1), net.member("M"), net.member("B", replicas=1)
    net.link(core, a), net.link(core, carrier)
    removed = net.link(carrier, b)
    net.start()
    address = b.receive()
    wait_for_paths(a, b)
    must_send(a, address)
    time.sleep(2)

    net.links.remove(removed)
    if CONTROL:
        carrier.reload()
    else:
        carrier.configure()
        for node in carrier.replicas + carrier.routers:
            node.stop()
            node.start()
            wait_for(lambda node=node: node.page("health").strip() == "ok", 15, f"the health of {node.name}", gap=0.1)
    wait_for(lambda: a.paths(carrier, "--fresh").paths, 15, "the path to the carrier", gap=0.1)
    time.sleep(15)

    found = sample(lambda: a.paths(b, "--fresh"), 5, gap=1)
    answers = [it.ask_patiently(ANY_CORE, b, fresh=True) for it in core.replicas]
    listed = carrier.replicas[0].status().get("links_down")
    say(f"tessa paths: {tally(found)}\n  gRPC: {tally(answers)}\n  M lists {listed} as down")
    if any(it.paths for it in found) or any(it.segments for it in answers):
        fault(
            f"expected link {removed.number} to be gone; 20 s later tessa paths gives {tally(found)}, and gRPC "
            f"{tally(answers)}; a message: {a.send(address)}"
        )
    held(f"the link is in no answer: {tally(found)}")
