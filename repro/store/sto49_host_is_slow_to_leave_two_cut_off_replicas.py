"""STO-49: two of the five replicas of A are cut off from the other three. Hosts and routers still reach all five.

B4, L6: a majority runs, so a payment passes within its 5 s. But a cut-off replica takes a second to say "stale", each
time anew, and a host needs three such replies to leave it, and more if its probe goes to the other cut-off one.
A host starts at any standby, so there are 24. The control stops those two replicas in place of cutting them off.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Network, fault, held, must_send, part, tally, wait_for_paths

net = Network()
core, a, b = net.member("K", core=True), net.member("A", replicas=5), net.member("B")
net.link(core, a), net.link(core, b)
net.start()
wait_for_paths(a, b)
address = b.receive()
must_send(a, address)
time.sleep(4)

minority = a.replicas[1:3]
if CONTROL:
    for replica in minority:
        replica.stop(signal.SIGKILL)
else:
    part(minority, [it for it in a.replicas if it not in minority])
time.sleep(15)
with ThreadPoolExecutor(12) as pool:
    outcomes = list(pool.map(lambda _: a.send(address), range(24)))
if set(outcomes) != {"acknowledged"}:
    fault(f"15 s and more after the cut: {tally(outcomes)}")
held(f"{len(outcomes)} hosts paid")
