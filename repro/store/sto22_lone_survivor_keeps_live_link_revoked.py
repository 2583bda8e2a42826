"""A carrier's router dies, and its replicas revoke its link. Two of the three replicas die, and the router comes back.

L7, B4: the link works and a replica hears its router say so, so "no path" is false. It held at 93bb1d1.
Cause: `keep_to_first_hand` in links/own.rs takes back only links that a router has called down to this replica while
it spoke. A dead router calls nothing down. The control leaves two replicas running.
"""

import signal
import time

from harness import CONTROL, Network, fault, held, must_send, sample, say, tally, wait_for, wait_for_paths

net = Network()
core = net.member("K", core=True)
a, carrier, b = net.member("A", replicas=1), net.member("M", routers=2), net.member("B", replicas=1)
router, survivor = carrier.routers[1], carrier.replicas[2]
net.link(core, a), net.link(core, carrier.routers[0])
link = net.link(router, b)
net.start()
address = b.receive()
wait_for_paths(a, b)
must_send(a, address)

router.stop(signal.SIGKILL)
wait_for(lambda: survivor.status().get("links_down") == [link.number], 15, "the revocation")
for replica in carrier.replicas[: 1 if CONTROL else 2]:
    replica.stop(signal.SIGKILL)
time.sleep(4)
router.start()
wait_for(lambda: router.page("health").strip() == "ok", 10, "the link")
time.sleep(10)

found = sample(lambda: a.paths(b, "--fresh"), 10, gap=1)
outcome, listed = a.send(address), survivor.status().get("links_down")
say(f"{tally(found)}\n  a message: {outcome}; M lists {listed}; its router says {router.page('health').strip()}")
if not all(it.paths for it in found) or outcome != "acknowledged":
    fault(f"expected the path; 20 s after link {link.number} came up M lists {listed} as down; a message: {outcome}")
held(f"the link is back: {tally(found)}")
