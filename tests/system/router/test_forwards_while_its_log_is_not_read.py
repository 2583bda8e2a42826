"""A stalled reader of its log does not hang a router.

The log goes to a pipe whose reader is stopped, and one link flaps until the pipe is full. The router must go on
forwarding over its other link, and answer /health. Control: the reader runs.
"""

import signal
import subprocess
import time

from harness.routers import Member, link
from harness.setting import CONTROL
from harness.stand_ins import DOWN, UP, Host, Neighbour
from harness.timing import within
from harness.verdict import fault, held, need


def test_forwards_while_its_log_is_not_read() -> None:
    reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    member = Member(1, link(1, 2), link(1, 3)).start(stderr=reader.stdin)
    steady, flapping, host = Neighbour(2, member), Neighbour(3, member), Host(member)
    member.await_up(2, 3)
    need(host.reaches(steady), "nothing crosses the link at first")

    if not CONTROL:
        reader.send_signal(signal.SIGSTOP)
    flaps = 0
    while flaps < 600 and within(3, lambda: flapping.state == UP, gap=0.001):
        time.sleep(0.003)
        flapping.state = DOWN
        flapping.keepalive()
        flaps += 1
    need(flaps > 100, f"the link flapped only {flaps} times")

    forwards, health = host.reaches(steady, 5), member.page("/health", timeout=5)
    if forwards and health:
        held(f"after {flaps} flaps of another link the router forwards and answers /health")
    fault(
        f"after {flaps} flaps of another link, with the log's reader stopped: the healthy link "
        f"{'forwards' if forwards else 'carries nothing'}, /health {'answers' if health else 'does not answer'}"
    )
