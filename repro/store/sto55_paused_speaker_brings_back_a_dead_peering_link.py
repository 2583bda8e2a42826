"""A's peering link has long been signed down, and the speaker among the three replicas of its child C is paused.

B7, L1, X8: no gRPC answer at C may list the link, however long one replica stalls. But copies without it are
kept for 10 s only, and a sibling may need longer to take over than a new one is waited for. The stored segment is then
served, with the link and without the partial mark. The control pauses a standby.
"""

import time

from dead_peering import below_a_dead_peering_link
from harness import ANY_CORE, CONTROL, fault, held, unsure

below, b, peering = below_a_dead_peering_link()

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
