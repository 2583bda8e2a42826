"""No gRPC answer lists a dead peering link, however long one replica stalls (B7, L1, X8).

A's peering link has long been signed down, and the speaker among the three replicas of its child C is paused. The
control pauses a standby.
"""

import time

import pytest

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.verdict import fault, held, unsure
from lookups.dead_peering import below_a_dead_peering_link


@pytest.mark.long
def test_paused_speaker_brings_back_no_dead_peering_link() -> None:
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
            fault(
                f"over 11 s after it was signed down, link {peering.number} is in the up ({up}) and the down segments"
            )
    held(f"link {peering.number} is not in the up segments")
