"""A core's first replica keeps stalling, and has given way. Then its siblings lose the router.

S6, L6: the one replica that still hears the router must speak, as it does if it has never given way. But only a sibling
that is able can outdo a deaf one, and one that gives way is not. So a deaf one speaks, and nobody below gets an answer.
In the control the stalls are as long, but too rare to give way for.
"""

import time

from harness import CONTROL, Network, fault, held, say, stutter, wait_for, wait_for_paths

net = Network()
core, a, b = net.member("K", core=True), net.member("A", replicas=1), net.member("B", replicas=1)
net.link(core, a), net.link(core, b)
net.start()
wait_for_paths(a, b)
limping, *siblings = core.replicas
time.sleep(12)
stutter(limping, 1.1, 7 if CONTROL else 1.5)
if CONTROL:
    time.sleep(12)
else:
    wait_for(lambda: "keeps stalling" in limping.health(), 60, "the first replica to give way")
for sibling in siblings:
    sibling.drop(f"ip saddr {core.routers[0].ip}")
time.sleep(8)
found = a.paths(b, "--fresh --timeout 10")
say(f"speakers: {[it.name for it in core.speakers()]}")
if not found.paths:
    fault(f"no path from 8 to 18 s after the last fault: {found}")
held(f"{found} after {found.seconds:.1f} s")
