"""A host that keeps being stopped, but has ample capacity, must have no payment refused.

Two pairs exchange 2,000 payments a second over a round trip of 160 ms. One's sender and the other's receiver are
stopped for 0.4 s of every 0.7 s. Control: nobody is stopped.
"""

import pytest

from harness.verdict import Fault, fault, held
from messages.pairs import RECEIVERS, SENDERS, play


def stutter() -> None:
    stop = {"do": "pause", "nodes": [f"{SENDERS[0]}/host-1", f"{RECEIVERS[1]}/host-1"], "for_s": 0.4}
    rows = play([stop | {"at_s": 2 + 0.7 * it} for it in range(12)], pairs=2, latency_ms=80, rate=2000, seconds=11)
    words = "; ".join(
        f"{row['refused']} of {row['offered']} were refused where the {who} stutters"
        for row, who in zip(rows, ("sender", "receiver"))
    )
    (fault if any(row["refused"] for row in rows) else held)(words)


@pytest.mark.large_buffers
def test_stuttering_host_has_nothing_refused() -> None:
    stutter()


@pytest.mark.xfail(raises=Fault, strict=False, reason="PU-6: what a stop leaves waiting overflows a small buffer")
def test_stuttering_host_with_small_buffers_has_nothing_refused() -> None:
    stutter()
