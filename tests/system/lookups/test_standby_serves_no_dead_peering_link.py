"""No standby lists a dead peering link in a gRPC answer (B7, X8).

A's peering link has long been signed down, and all replicas are sound. At A's child C, a client asks one standby, and
then the other. In the control the first standby is not asked.
"""

import time

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.verdict import fault, held, unsure
from lookups.dead_peering import below_a_dead_peering_link


def test_standby_serves_no_dead_peering_link() -> None:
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
