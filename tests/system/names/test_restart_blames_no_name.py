"""A try that a restart ends is not said to have failed because nobody has its BIC.

The payment waits for a receiver that is stopped, and the payer is killed and started. Control: the try's time runs out.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait
from harness.verdict import judge, need
from names.named import NAME, publish


def test_restart_blames_no_name() -> None:
    start_network()
    alice = Gateway("alice")
    publish([bob := Gateway("bob", Application(), start=False)], alice)
    Later(alice.post, NAME, "key", timeout=10)
    wait("the try", lambda: alice.outcome("key") == "unknown")
    time.sleep(1)
    if not CONTROL:
        alice.kill()
        alice.start()
        bob.start()
    reply = alice.ask("GET", "/v1/messages/key?wait=20")
    need(reply.outcome == "not_sent", str(reply))
    judge("no member" in reply.body["reason"], str(reply))
