"""A receiver whose application hangs on one stored message of 16 MiB stops as soon as with a small one.

That takes two minutes, during which it takes no payment. Control: the message is small.
"""

import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, comes_true, wait
from harness.verdict import judge


@pytest.mark.long
def test_large_stored_message_does_not_prolong_a_stop() -> None:
    start_network()
    application = Application(lambda _: time.sleep(1000))
    alice, bob = Gateway("alice"), Gateway("bob", application)
    Later(lambda: alice.post(bob, "file", bytes(16 if CONTROL else 16 << 20), deadline=time.time() + 86400))
    wait("the message", lambda: application.has("file"), 60)
    bob.signal("TERM")
    judge(not comes_true(150, lambda: not bob.is_running()), "it is still stopping after 150 s", "it has stopped")
