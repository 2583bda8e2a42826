"""M13, F8: a load that fills two thirds of a line passes, in time, however it is spread over sessions.

A sends 300 payments of 1,100 bytes a second over 5 Mbit/s, with no fault, from 1,200 endpoints in
turn. Each session has been quiet for 4 s, so a knock as large as the payment goes before every one,
though the same host and path answer hundreds of packets a second. That doubles the load.
Control: the same payments come from 300 endpoints.
"""

import itertools
import time

from harness import CONTROL, A, B, Client, Lab, Repeating, address, fault, held, tally

ENDPOINTS = 300 if CONTROL else 1200

lab = Lab(latency_ms=5, line="bandwidth_mbit: 5, queue_ms: 100", has_far=False)
receiver, sender, to = Client(lab, B), Client(lab, A, endpoints=ENDPOINTS), address(B)
sender.warm(((it, to) for it in range(ENDPOINTS)), per_second=200)

ids, sources = [], itertools.cycle(range(ENDPOINTS))
with Repeating(lambda: ids.append(sender.send(next(sources), to, size=1100)), 1 / 300):
    time.sleep(20)
ends = sender.outcomes(ids)
late = sum(it.at - it.began > 1 for it in ends)
report = f"{tally(ends)}; {late} took over 1 s, the slowest {max(it.at - it.began for it in ends):.2f} s"
if any(it.outcome != "acknowledged" for it in ends) or late > len(ends) / 20:
    fault(f"with no fault, on a line that the payments fill to two thirds: {report}")
held(report)
