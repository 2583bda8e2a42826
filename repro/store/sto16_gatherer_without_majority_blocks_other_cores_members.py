"""Of three cores in a triangle, K2 loses two of its three replicas. A hangs from K1 and B from K3.

B4, L6: K2 holds nothing of B's and is not on the way, so A must find B within 5 s. But K2 is the gatherer of B's
down segments (chosen by B's number), and its last replica says busy for ever. K1 gathers by itself only once the
gatherer is silent or has nothing (control/src/lookup/entry.rs, `list_sources` and `on_fetched`).
The control kills the third replica as well.
"""

import signal
import time

from harness import CONTROL, Network, fault, held, must_send, say, tally, wait_for_paths, wait_for_segments

net = Network()
k1, k2, k3 = (net.member(name, core=True, replicas=count) for name, count in (("K1", 1), ("K2", 3), ("K3", 1)))
# Three numbers in a row, so that each core gathers for one of them.
destinations = [net.member(name, replicas=1) for name in ("B1", "B2", "B3")]
a = net.member("A", replicas=1)
for ends in ((k1, k2), (k2, k3), (k1, k3), (k1, a), *((k3, it) for it in destinations)):
    net.link(*ends)
net.start()
for b in destinations:
    wait_for_segments(k3.replicas[0], k3, b)
wait_for_paths(a, k3, 2)
must_send(a, k3.receive())
addresses = {b.name: b.receive() for b in destinations}

for replica in k2.replicas[0 if CONTROL else 1 :]:
    replica.stop(signal.SIGKILL)
time.sleep(6)
failed = []
for b in destinations:
    found = [a.paths(b) for _ in range(2)]
    outcomes = [a.send(addresses[b.name]) for _ in range(2)]
    say(f"A to {b.name}: {tally(found)}; {tally(outcomes)}")
    if not found[-1].paths or outcomes[-1] != "acknowledged":
        failed.append(f"{b.name}: {outcomes[-1]}")
if failed:
    fault(f"A > K1 > K3 > B is sound, but over 25 s after K2 lost its majority: {'; '.join(failed)}")
held("A found and paid every member below K3")
