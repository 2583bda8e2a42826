"""A core's `segment_lifetime_s` goes from 6 hours to 2, and its forwarding key is then replaced and the old one dropped.

O11, B11: the core signs its beacons anew, and paths return. But a 2-hour beacon is backdated by 225 s and a 6-hour one
not at all, and the later timestamp wins. So the store keeps any beacon that is under 225 s old, whatever has changed.
The control leaves the lifetime alone.
"""

import time

from harness import CONTROL, TESSA, Network, fault, held, must_send, say, sh, wait_for, wait_for_paths

net = Network()
core, a, b = net.member("K", core=True), net.member("A", replicas=1), net.member("B", replicas=1)
net.link(core, a), net.link(core, b)
net.start()
wait_for_paths(a, b)
address = b.receive()
must_send(a, address)

if not CONTROL:
    core.settings["segment_lifetime_s"] = 7200
core.reload()
time.sleep(1)
sh(f"{TESSA} pki keys --replace forwarding --net {core.folder}")
core.reload()
time.sleep(5)
(core.folder / "keys" / "master1.key").unlink()
core.reload()
time.sleep(1)
has_paid = wait_for(lambda: a.send(address) == "acknowledged", 35)
speaker = core.replicas[0]
say(f"{speaker.metric('tessa_signatures_made_total'):.0f} signatures made; /health: {speaker.page('health').strip()}")
if not has_paid:
    fault(f"40 s after the new key: {a.send(address)}")
held("A paid B under the new key")
