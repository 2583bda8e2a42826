"""A member has 36 links to its parent, which no check of the configuration objects to.

S12: a speaker keeps a connection over every link, but the far end seats only 32 of one member
(rpc/src/mesh/callers.rs, `MAX_PER_MEMBER`). Each that is displaced calls again and displaces the next, without end,
the one for lookups and reports included. The control has 24 links.
"""

import time

from harness import ANY_CORE, CONTROL, Network, fault, held, sample, say, tally, wait_for_paths

net = Network()
core = net.member("K", core=True, replicas=1)
a, b = net.member("A", replicas=1), net.member("B", replicas=1)
net.link(core, b)
for _ in range(24 if CONTROL else 36):
    net.link(core, a)
net.start()
wait_for_paths(a, b)
time.sleep(8)

replica = core.replicas[0]
before = replica.metric("tessa_connections_opened_total")
answers = sample(lambda: a.replicas[0].ask(ANY_CORE, b, fresh=True), 10)
handshakes = replica.metric("tessa_connections_opened_total") - before
say(f"lookups at A: {tally(answers)}; the core's /health: {replica.page('health').strip()}")
if handshakes > 50:
    fault(f"{handshakes:.0f} handshakes in 10 s at the core, with no fault anywhere")
held(f"{handshakes:.0f} handshakes in 10 s")
