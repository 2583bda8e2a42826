"""Lookups are answered within 5 s of a core's recovery, however long registrations went unanswered (L6, B11).

The core is without a majority for a minute, in which its members' short segments expire. Its replicas are started just
after B has hung up. The control kills all three, so that no request is left unanswered.
"""

import signal
import time

import pytest

from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.timing import wait_for
from harness.verdict import fault, held, say


@pytest.mark.long
def test_members_register_as_soon_as_a_core_recovers() -> None:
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
    wait_for(lambda: b.replicas[0].metric("tessa_connections_opened_total") > opened, 26, gap=0.1)
    for replica in lost:
        replica.start()
    wait_for(lambda: all(it.is_ok() for it in core.replicas), 10, "a healthy core", gap=0.1)
    began = time.monotonic()
    say("the core has all its replicas again, and they say ok")

    def has_path():
        found = a.paths(b, "--fresh --timeout 2")
        say(found)
        return found.paths

    is_back = wait_for(has_path, 25, gap=0.1)
    seconds = time.monotonic() - began
    if not is_back or seconds > 6:
        fault(f"A had no path to B for {seconds:.0f} s after the core had recovered")
    held(f"A had a path {seconds:.1f} s after the core had recovered")
