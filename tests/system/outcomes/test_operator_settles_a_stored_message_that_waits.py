"""After a restart a stored message waits for an instance that is gone for good, and /health says so.

The manual has the operator ask the receiving member, and then `settle` the key. That must work.
Control: a DELETE has ended the storing first.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge, need


def test_operator_settles_a_stored_message_that_waits() -> None:
    start_network()
    alice, both = Gateway("alice"), [Gateway("bob", start=False), Gateway("bob", Application(), start=False)]
    target = alice.target(both, deadline=time.time() + 86400, wait="0")
    need(
        alice.ask("POST", target, {"Idempotency-Key": "key", "Content-Length": "0"}).status == 202, "it was not stored"
    )
    alice.stop()
    alice.start()
    both[1].start()
    wait("the alarm", lambda: "stored messages" in alice.health()[1], 60, 0.5)
    if CONTROL:
        alice.void("key", wait=1)
    said = []
    while len(said) < 10 and alice.outcome("key") == "unknown":
        said.append(tessa(f"gateway settle --at 127.0.0.1:{alice.port} key not_sent", check=False).stdout.strip())
        time.sleep(1)
    outcome = alice.outcome("key")
    judge(outcome != "not_sent", f"after {len(said)} commands the key is {outcome}: {said[-1][:200]}")
