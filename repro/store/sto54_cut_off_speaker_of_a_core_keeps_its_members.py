"""The speaker of the core K is cut off from its two siblings. Routers and hosts still reach all three.

B4, L6: a majority of K runs, so new hosts must get paths. But the speakers of A and B stay with the lone replica,
and K's other two call themselves stale as well. It can hold by chance. The control kills that replica instead.
"""

import time

from harness import CONTROL, Network, fault, held, must_send, part, sample, say, tally, wait_for_paths

net = Network()
core, a, b = net.member("K", core=True), net.member("A"), net.member("B")
net.link(core, a), net.link(core, b)
net.start()
wait_for_paths(a, b)
address = b.receive()
must_send(a, address)
time.sleep(3)

lone = core.speakers()[0]
if CONTROL:
    lone.kill()
else:
    part([lone], [it for it in core.replicas if it is not lone])
time.sleep(10)
outcomes = sample(lambda: a.send(address), 25, gap=1)
say(f"/health at A: {[it.health() for it in a.replicas]}")
if set(outcomes) != {"acknowledged"}:
    fault(f"from 10 to 35 s after the cut: {tally(outcomes)}")
held(tally(outcomes))
