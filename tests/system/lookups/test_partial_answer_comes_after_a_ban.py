"""New hosts go on getting a partial answer, with the paths through the sound core, just after a ban (L6).

A and B are under two cores, one of which has long lost its majority. An unrelated member is banned. With
TRIGGER=restart, the sound core's replica is restarted instead. The control has neither.
"""

import os
import time

from harness.commands import tell
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import Later, sample, tally
from harness.verdict import judge, need


def test_partial_answer_comes_after_a_ban() -> None:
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
