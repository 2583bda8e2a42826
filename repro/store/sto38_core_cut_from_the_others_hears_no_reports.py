"""B < M, and M is a child of three cores. A is a child of the farthest, whose only core link is then cut.

L6, B4: every process runs, and A > K3 > M > B is sound, so A must pay B. But M and B go on reporting to the two
nearest cores alone. Nobody vouches at K3 for the link between them. The control leaves the core link alone.
"""

import time

from harness import CONTROL, Network, fault, held, must_send, sample, say, tally, wait_for_paths

net = Network()
cores = [net.member(f"K{n}", core=True) for n in (1, 2, 3)]
a, middle, b = (net.member(name) for name in "AMB")
net.link(cores[0], cores[1])
core_link = net.link(cores[1], cores[2])
for n, core in enumerate(cores):
    net.link(core, middle, latency_ms=1 + 5 * n)
net.link(middle, b), net.link(cores[2], a)
net.start()
wait_for_paths(a, b, 3)
address = b.receive()
must_send(a, address)
time.sleep(10)

if not CONTROL:
    core_link.cut()
time.sleep(8)
outcomes = sample(lambda: a.send(address), 25, gap=1)
say(f"at K3: {cores[2].replicas[0].ask_patiently(cores[2], b)}; B to A: {b.paths(a, '--timeout 5')}")
say(f"/health at A, M and B: {[it.replicas[0].page('health').strip() for it in (a, middle, b)]}")
if set(outcomes) != {"acknowledged"}:
    fault(f"8 to 33 s after the cut: {tally(outcomes)}")
held(f"{len(outcomes)} payments passed")
