"""STO-74: A and B are under two cores, one of which has long lost its majority. An unrelated member is banned.

L6: new hosts at A must go on getting the paths through the sound core, in an answer in part, which is given after 700 ms.
But for 8 s after a loss of trust, or after its own start, every replica says busy after 600 ms, and each retry starts anew.
With TRIGGER=restart, the sound core's replica is restarted in place of the ban. The control has neither.
"""

import os
import time

from rig.commands import tell
from rig.setting import CONTROL
from rig.spaces import Network, wait_for_paths
from rig.timing import Later, sample, tally
from rig.verdict import judge, need

net = Network()
sound, broken = net.member("K", core=True, replicas=1), net.member("L", core=True)
a, b, other = (net.member(name, replicas=1) for name in "ABZ")
net.link(sound, broken), net.link(sound, other)
for member in (a, b):
    net.link(sound, member), net.link(broken, member)
net.start()
wait_for_paths(b, a, 4)
address = b.receive()
time.sleep(10)
for replica in broken.replicas[1:]:
    replica.kill()
time.sleep(10)
need(a.send(address) == "acknowledged", "no payment beside the broken core")
time.sleep(1)
if CONTROL:
    pass
elif os.environ.get("TRIGGER") == "restart":
    sound.replicas[0].stop()
    sound.replicas[0].start()
else:
    tell(f"ban {other.isd_as} --net K")
time.sleep(1)
outcomes = [it.result() for it in sample(lambda: Later(a.send, address), 1.5, 0.5)]
judge(set(outcomes) != {"acknowledged"}, f"new hosts, for 5 s each: {tally(outcomes)}", tally(outcomes))
