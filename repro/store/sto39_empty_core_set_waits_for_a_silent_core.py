"""A and B are both children of two cores. The first loses its replicas, and its link to the second is down.

L6, B4: A > K2 > B is sound and needs no core segment, so A must pay B. K2 rightly has no core segment to give, and
A's replica does without a silent core only if it has some, so it says busy for as long as the fault lasts.
The control stops the replicas, and leaves the link alone.
"""

import signal
import time

from harness import CONTROL, Network, fault, held, must_send, sample, say, tally, wait_for_paths

net = Network()
first, second = (net.member(f"K{n}", core=True) for n in (1, 2))
a, b = net.member("A"), net.member("B")
core_link = net.link(first, second)
for child in (a, b):
    net.link(first, child), net.link(second, child)
net.start()
wait_for_paths(b, a, 4)
address = b.receive()
must_send(a, address)
time.sleep(5)

for replica in first.replicas:
    replica.stop(signal.SIGKILL)
if not CONTROL:
    core_link.cut()
time.sleep(8)
outcomes = sample(lambda: a.send(address), 25, gap=1)
say(f"at A, down segments: {a.replicas[0].ask_patiently(second, b)}; /health: {a.replicas[0].page('health').strip()}")
if set(outcomes) != {"acknowledged"}:
    fault(f"8 to 33 s after the faults: {tally(outcomes)}")
held(f"{len(outcomes)} payments passed")
