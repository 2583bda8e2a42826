"""A core is without a majority for a minute, in which its members' short segments expire. Then it is whole again.

L6, B11: lookups must be answered within 5 s of the last fault. But each registration that went unanswered has
doubled the member's pause, up to 20 s, and neither a new connection nor new segments end it
(control/src/register/registrant.rs, `back_off`, `start_over` and `due_at`). The replicas are started just after B
has hung up. The control kills all three, so that no request is left unanswered.
"""

import signal
import time

from harness import CONTROL, Network, fault, held, must_send, say, wait_for, wait_for_paths

net = Network()
core = net.member("K", core=True, segment_lifetime_s=20)
a, b = net.member("A", replicas=1), net.member("B", replicas=1)
net.link(core, a), net.link(core, b)
net.start()
wait_for_paths(a, b)
address = b.receive()
must_send(a, address)

lost = core.replicas[0 if CONTROL else 1 :]
for replica in lost:
    replica.stop(signal.SIGKILL)
time.sleep(60)
opened = b.replicas[0].metric("tessa_connections_opened_total")
wait_for(lambda: b.replicas[0].metric("tessa_connections_opened_total") > opened, 26)
for replica in lost:
    replica.start()
wait_for(lambda: all(it.is_ok() for it in core.replicas), 10, "a healthy core")
began = time.monotonic()
say("the core has all its replicas again, and they say ok")


def has_path():
    found = a.paths(b, "--fresh --timeout 2")
    say(found)
    return found.paths


is_back = wait_for(has_path, 25)
seconds = time.monotonic() - began
if not is_back or seconds > 6:
    fault(f"A had no path to B for {seconds:.0f} s after the core had recovered")
held(f"A had a path {seconds:.1f} s after the core had recovered")
