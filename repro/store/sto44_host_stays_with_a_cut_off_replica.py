"""One of the three replicas of A, which is no core, is cut off from its siblings. Hosts and routers still reach it.

L6, L9, B4: a host leaves a stale replica once another answers. This one is stale only for the up set, and fetches the
other two from the core. Each of those answers makes the host forget that it was stale, so it never asks a sibling.
A host starts at either standby, so there are twelve. The control stops that replica in place of cutting it off.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ANY_CORE, CONTROL, Network, fault, held, must_send, part, say, tally, wait_for_paths

net = Network()
core, a, b = net.member("K", core=True), net.member("A"), net.member("B")
net.link(core, a), net.link(core, b)
net.start()
wait_for_paths(a, b)
address = b.receive()
must_send(a, address)
time.sleep(4)

first, lone, third = a.replicas
if CONTROL:
    lone.stop(signal.SIGKILL)
else:
    part([lone], [first, third])
time.sleep(8)
with ThreadPoolExecutor(12) as pool:
    outcomes = list(pool.map(lambda _: a.send(address, "--timeout 20"), range(12)))
for replica in a.replicas:
    say(f"{replica.name}: up {replica.ask(a, ANY_CORE)}; down {replica.ask_patiently(ANY_CORE, b, seconds=2)}")
if set(outcomes) != {"acknowledged"}:
    fault(f"8 to 28 s after the cut: {tally(outcomes)}")
held(f"{len(outcomes)} hosts paid")
