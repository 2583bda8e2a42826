"""What a line has no room for must be refused, and not end as unknown, also if its queue is too short to show.

3,000 payments a second meet a line that falls to a twelfth of that, with a queue of 5 ms which nobody reports.
Release 0.3 left up to 5% of them unknown, and the limit is 10%. Control: the line stays as it is.
"""

from harness.verdict import fault, held
from messages.pairs import SENDERS, play


def test_line_with_a_short_queue_refuses_its_excess() -> None:
    fall = {"at_s": 3, "do": "degrade", "link": f"{SENDERS[0]}#1", "bandwidth_mbit": 5, "queue_ms": 5}
    [row] = play([fall], pairs=1, latency_ms=20, rate=3000, seconds=16)
    words = f"of {row['offered']} payments, {row['refused']} were refused and {row['unknown']} ended as unknown"
    (fault if row["unknown"] > row["offered"] / 10 else held)(words)
