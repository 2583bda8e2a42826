"""STO-37: A < K = L > B. The link L-B is cut, K's replicas are killed, and the link is repaired and signed up.

L10, F6: a gateway in A holds a path that works again, and must use it. It does so only if A's replicas die too.
The control leaves K's replicas running.
"""

import signal
import time

from harness import CONTROL, Network, fault, held, sample, tally, wait_for_paths

net = Network()
near, far = net.member("K", core=True), net.member("L", core=True)
a, b = net.member("A"), net.member("B")
net.link(near, a)
net.link(near, far)
above_b = net.link(far, b)
net.start()
wait_for_paths(a, b)
address = b.receive()


def pay():
    return post()["outcome"]


def kill(member):
    for replica in member.replicas:
        replica.stop(signal.SIGKILL)


post = a.gateway(address, timeout=2)
above_b.cut()
time.sleep(8)
if not CONTROL:
    kill(near)
for router in above_b.ends:
    router.heal()
time.sleep(7)
after = sample(pay, 5 if CONTROL else 25)
if set(after[1:]) != {"acknowledged"}:
    kill(a)
    time.sleep(6)
    fault(f"from 7 s after the repair: {tally(after)}; once A's replicas were dead too: {tally(sample(pay, 3))}")
held(f"payments after the repair: {tally(after)}")
