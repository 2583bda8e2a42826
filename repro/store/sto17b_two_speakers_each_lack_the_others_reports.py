"""A core's first and second replica lose each other. Both reach the third and the router, and both speak.

L6, B4: A has called the first, and M and its child B the second, as happens after restarts. Reports pass only
between replicas that are connected (control/src/links/gather.rs, `SIBLINGS`), so the first hears of neither end of
M-B and leaves it out for as long as the cut lasts. The control leaves out the cut.
"""

import time

from harness import CONTROL, Network, fault, held, must_send, part, say, tally, wait_for_paths

net = Network()
core = net.member("K", core=True)
m, a, b = (net.member(name, replicas=1) for name in "MAB")
net.link(core, m), net.link(m, b), net.link(core, a)
net.start()
wait_for_paths(a, b)
address = b.receive()
first, second, _ = core.replicas
for replica in (first, a.replicas[0]):
    replica.stop()
    time.sleep(3)
    replica.start()
    time.sleep(2)
wait_for_paths(a, b)
must_send(a, address)

if not CONTROL:
    part([first], [second])
time.sleep(12)
found = [a.paths(b) for _ in range(2)]
outcomes = [a.send(address) for _ in range(2)]
say(f"A to B: {tally(found)}; {tally(outcomes)}")
if not all(it.paths for it in found) or set(outcomes) != {"acknowledged"}:
    fault(f"every replica has a majority and its router, yet from 12 s after the cut: {tally(outcomes)}")
held("A found and paid B")
