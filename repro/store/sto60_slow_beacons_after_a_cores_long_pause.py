"""The replica of a core with 16 children is paused for 26 s. Its socket overflows, and its segments of 20 s expire.

B11, L6: payments must pass again within 5 s of its return. But its children get their new beacons only after 8 s.
The control kills it and starts it again.
"""

import time

from harness import CONTROL, Network, fault, held, say, wait_for_paths

from rig.timing import within

net = Network()
core = net.member("K", core=True, replicas=1, segment_lifetime_s=20)
children = [net.member(f"M{it}", replicas=1) for it in range(16)]
for child in children:
    net.link(core, child)
net.start()
wait_for_paths(children[0], children[-1])
payers = [children[it].gateway(children[-1 - it].receive(), timeout=0.5) for it in range(4)]
time.sleep(3)

replica = core.replicas[0]
if CONTROL:
    replica.kill()
    time.sleep(26)
    replica.start()
else:
    replica.signal("STOP")
    time.sleep(26)
    say(f"its socket: {replica.run('ss -Huam').split()[-1]}")
    replica.signal("CONT")
took = within(25, lambda: all(pay()["outcome"] == "acknowledged" for pay in payers)) or 25
if took > 5:
    fault(f"payments passed again {took:.1f} s after the replica's return")
held(f"payments passed again after {took:.1f} s")
