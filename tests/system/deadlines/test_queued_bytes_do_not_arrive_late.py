"""Bytes that wait in a paused gateway's socket do not arrive after their deadline.

The way to the application drops packets while a message with timeout=1 is POSTed, and the receiving gateway is then
paused. The way heals 4 s later. The application, which reads at once, must not get the message after Tessa-Deadline.
Control: no pause.
"""

import time

from harness.applications import Application
from harness.firewall import drop, heal
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import fault, held, need


def test_queued_bytes_do_not_arrive_late() -> None:
    start_network()
    application = Application()
    bob, alice = Gateway("bob", application), Gateway("alice")
    alice.pay(bob, "before")
    # Connections can still be made, but no request gets through.
    drop(f"tcp dport {application.port} meta length gt 100")
    post = Later(alice.post, bob, "late", timeout=1)
    time.sleep(0.6)
    if not CONTROL:
        bob.signal("STOP")
    time.sleep(4)
    heal()
    late = wait_for(lambda: application.got("late"), 10)
    bob.signal("CONT")
    need(post.result().status in (503, 504), f"unexpected: {post.result()}")
    alice.pay(bob, "after")
    if late:
        fault(
            f"expected no byte after Tessa-Deadline; the request came {late.at - late.deadline:.1f} s "
            f"after it, with {len(late.body)} of {late.headers['content-length']} bytes"
        )
    held("the late message never reached the application; those before and after did")
