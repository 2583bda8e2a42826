"""A's peering link has long been signed down, and the speaker among the three replicas of its child C is paused.

B7, L1, X8: no gRPC answer at C may list the link, however long one replica stalls. But copies without it are
kept for 10 s only, and a sibling may need longer to take over than a new one is waited for. The stored segment is then
served, with the link and without the partial mark. The control pauses a standby.
"""

import time

from harness import ANY_CORE, CONTROL, Network, fault, held, unsure, wait_for, wait_for_paths

net = Network()
core, a = net.member("K", core=True, replicas=1), net.member("A", replicas=1)
b, below = net.member("B", replicas=1), net.member("C")
net.link(core, a), net.link(core, b), net.link(a, below)
peering = net.link(a, b, "peer")
net.start()
wait_for_paths(below, b, 2)
peering.cut()
wait_for(lambda: peering.number in b.replicas[0].status()["links_down"], 5, "the signed link state")

for _ in range(3):
    time.sleep(11)
    speaker = below.speakers()[0]
    standby, asked = (it for it in below.replicas if it is not speaker)
    paused = standby if CONTROL else speaker
    paused.signal("STOP")
    up = asked.ask_patiently(below, ANY_CORE)
    down = asked.ask_patiently(ANY_CORE, b)
    paused.signal("CONT")
    if not (up.segments and down.segments):
        unsure(f"lookups fail: {up}, {down}")
    if peering.number in up.peering_links & down.peering_links:
        fault(f"over 11 s after it was signed down, link {peering.number} is in the up ({up}) and the down segments")
held(f"link {peering.number} is not in the up segments")
