"""M13, F7, F8: "busy" is for a line that is full. Once a short burst of loss is over, payments pass again.

A sends B 50 payments of 1,000 bytes a second, on a line with room for a thousand times that. For 2 to 4 s
four of five of its packets are lost, and then none. If a round of the intake happens to end with
next to nothing delivered, it falls to 250 bytes a second, and each packet that leaves books several
seconds, which no later answer takes back. It is tried up to seven times. Control: one of five is lost.
"""

import time

from harness import CONTROL, A, B, Client, Lab, Repeating, address, drop, fault, held, mend, sent_by, tally

lab = Lab(latency_ms=5, has_far=False)
receiver, sender, to = Client(lab, B), Client(lab, A), address(B)
sender.warm([(0, to)])

ids = []
with Repeating(lambda: ids.append(sender.send(0, to, size=1000)), 0.02):
    time.sleep(2)
    for burst in range(1, 8):
        drop(f"{sent_by(A)} numgen random mod 100 < {20 if CONTROL else 80}")
        time.sleep(2 + burst // 3)
        mend()
        time.sleep(1)
        first = len(ids)
        time.sleep(5)
        ends = sender.outcomes(ids[first:])
        slowest = max(it.at - it.began for it in ends)
        report = f"1 to 6 s after burst {burst}: {tally(ends)}; the slowest took {slowest:.1f} s"
        print(report)
        if any(it.outcome != "acknowledged" for it in ends):
            fault(f"payments are refused on a sound, empty line, {report}")
held("every payment passed that began a second or more after a burst")
