"""A dead peering link leaves gRPC answers.

The peering link between A and B is cut, and both ends sign it down. B7, X8: 5 s later no gRPC answers at A or its child
may offer it. A stock client combines the peer entries of an up and a down segment into a path, and gets no link states.
It may have kept either segment from before the cut, so neither may list the link (STO-78).
The control cuts an ordinary link, which does leave the answers.
"""

import time

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.timing import tally, wait_for
from harness.verdict import fault, held, say, unsure


def test_grpc_answers_lack_a_dead_peering_link() -> None:
    net = Network()
    core = net.member("K", core=True)
    a, b, below = net.member("A"), net.member("B"), net.member("C")
    net.link(core, a), net.link(core, b), net.link(a, below)
    ordinary, peering = net.link(core, b), net.link(a, b, "peer")
    net.start()
    if (peering.number,) not in wait_for_paths(a, b, 3).paths:
        unsure("there is no path over the peering link")
    must_send(a, b.receive())
    dead = ordinary if CONTROL else peering
    dead.cut()
    wait_for(lambda: dead.number in b.replicas[0].status()["links_down"], 5, "the signed link state", gap=0.1)
    signed = time.time()

    askers = a.replicas + below.replicas
    for since in (5, 15):
        time.sleep(max(0, signed + since - time.time()))
        ups = [it.ask_patiently(it.member, ANY_CORE, fresh=True) for it in askers]
        downs = [it.ask_patiently(ANY_CORE, b, fresh=True) for it in askers]
        if not all(it.segments for it in ups + downs):
            unsure(f"lookups fail: {tally(ups + downs)}")
        say(f"tessa paths, which follows link states: {a.paths(b)}")
        offers = sum(
            dead.number in up.peering_links | down.peering_links or (dead.number,) in down.segments
            for up, down in zip(ups, downs)
        )
        if offers:
            fault(
                f"expected link {dead.number} to be gone {since} s after it was signed down; {offers} of 6 replicas "
                "list it in the up or the down segments of a fresh gRPC answer"
            )
    for router in dead.ends:
        router.heal()
    wait_for(
        lambda: all(peering.number in it.ask_patiently(it.member, ANY_CORE).peering_links for it in askers),
        15,
        "the peering link in every answer",
        gap=0.1,
    )
    held(f"no path over link {dead.number} could be made until its repair")
