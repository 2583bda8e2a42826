"""One standby of the core K1 cannot reach the router that leads to K2. It still reaches everything else.

L6, B4, O4: K1 has two sound replicas, so its hosts and its child A must pay B, which is below K2. But only the speaker
asks the routers, so the standby notices nothing. It gets its reports from the speaker and is never stale. It answers
with an empty, partial set, for which nobody leaves a replica. A is at that standby since a rolling restart. A host of K1
starts at either standby, so there are twelve. The control cuts the speaker off in its place.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import ANY_CORE, CONTROL, TESSA, Network, fault, held, part, say, sh, tally, wait_for_paths

net = Network()
first, second = net.member("K1", core=True, routers=2), net.member("K2", core=True)
a, b = net.member("A", replicas=1), net.member("B")
net.link(first.routers[1], second), net.link(second, b), net.link(first, a)
net.start()
wait_for_paths(b, a)
address = b.receive()
time.sleep(3)
for replica in reversed(first.replicas):
    replica.stop()
    time.sleep(1)
    replica.start()
    time.sleep(3)

part([first.replicas[0 if CONTROL else 1]], [first.routers[1]])
time.sleep(8)
with ThreadPoolExecutor(13) as pool:
    outcomes = list(pool.map(lambda payer: payer.send(address, "--timeout 20"), [a] + [first] * 12))
for replica in first.replicas:
    say(f"{replica.name}: {replica.ask_patiently(ANY_CORE, b, fresh=True)}; /health: {replica.page('health').strip()}")
say(f"doctor: {sh(f'{TESSA} doctor --net {first.folder}', check=False).strip()}")
if set(outcomes) != {"acknowledged"}:
    fault(f"8 to 28 s after the cut, A: {outcomes[0]}; the hosts of K1: {tally(outcomes[1:])}")
held(f"{len(outcomes)} hosts paid")
