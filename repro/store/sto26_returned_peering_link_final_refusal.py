"""P and Q peer, and A's policy allows only that way to Q's child B. The peering link is cut, all of B's replicas
die, and the link returns.

L7, L10: every link is up, so "the policy forbids every path" is false. Since STO-13 the segment saved at the core lacks
the peer entry, and only B can sign and register a new one. The control leaves the peering link up. 93bb1d1 holds.
"""

import signal
import time

from harness import CONTROL, WORK, Network, fault, held, must_send, sample, say, tally, wait_for, wait_for_paths

net = Network()
core = net.member("K", core=True, replicas=1)
p, q, a = (net.member(name, replicas=1) for name in "PQA")
b = net.member("B")
net.link(core, p), net.link(core, q), net.link(p, a), net.link(q, b)
peering = net.link(p, q, "peer")
net.start()
wait_for_paths(a, b, 2)
address = b.receive()
must_send(a, address)
(WORK / "policy.yaml").write_text(f'acl: ["- {core.isd_as}", "+"]\n')
time.sleep(8)
if not CONTROL:
    peering.cut()
time.sleep(6)
for replica in b.replicas:
    replica.stop(signal.SIGKILL)
time.sleep(3)
for router in peering.ends:
    router.heal()
wait_for(lambda: not any(it.replicas[0].status()["links_down"] for it in (p, q)), 10, "the link's return")
time.sleep(8)

outcomes = sample(lambda: a.send(address, "--policy policy.yaml"), 35, gap=1)
say(f"without the policy: {a.send(address)}")
if set(outcomes) != {"acknowledged"}:
    fault(f"expected payments over the peering link, which is up; got {tally(outcomes)}")
held(f"all {len(outcomes)} payments crossed the peering link")
