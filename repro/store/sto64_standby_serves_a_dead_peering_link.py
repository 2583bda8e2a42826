"""A's peering link has long been signed down. All replicas are sound. At A's child C, a client asks one standby, and then the other.

B7, X8: no path over the link may be made of gRPC answers. But the first standby asks both siblings for a copy without it, and the
second, which cannot make one, starts its 4 s of patience then. It gives its own client the stored up segment at once, and has
a copy by the time that it judges the down segments. In the control the first standby is not asked.
"""

import time

from dead_peering import below_a_dead_peering_link
from harness import ANY_CORE, CONTROL, fault, held, unsure

below, b, peering = below_a_dead_peering_link()
time.sleep(6)

speaker = below.speakers()[0]
first, second = (it for it in below.replicas if it is not speaker)
if not CONTROL:
    first.ask_patiently(below, ANY_CORE)
time.sleep(5)
up = second.ask_patiently(below, ANY_CORE)
down = second.ask_patiently(ANY_CORE, b)
if not up.segments:
    unsure(f"the lookup fails: {up}")
if peering.number in up.peering_links:
    fault(
        f"11 s after it was signed down, link {peering.number} is in the up segments ({up}); "
        f"the down segments ({down}) list {down.peering_links or 'none'}"
    )
held(f"link {peering.number} is not in the up segments ({up})")
