"""A name's only instance dies for good, with 200 messages stored for it. The payer restarts, and the name gets a new instance.

Those 200 rightly wait for the operator. A message that is stored afterwards needs only the new instance, which is well.
It must arrive, and so must a bulk payment. Control: the payer does not restart.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge_faults, need
from names.named import NAME, publish


def post(payer, key, **terms):
    return payer.ask("POST", payer.target(NAME, **terms), {"Idempotency-Key": key, "Content-Length": "0"})


def test_stuck_stored_messages_hold_up_no_new_one() -> None:
    start_network()
    alice, old, new = Gateway("alice"), Gateway("bob", Application()), Gateway("bob", Application())
    publish([old], alice)
    alice.warm(NAME)
    old.kill()
    far = {"deadline": time.time() + 86400, "wait": "0"}
    for number in range(200):
        reply = post(alice, f"before-{number}", priority=["normal", "bulk"][number % 2], **far)
        need(reply.body.get("stored"), f"a message was not stored: {reply}")
    if not CONTROL:
        need(alice.stop() == 0, "the payer did not stop")
        alice.start()
    publish([new], alice)
    alice.warm(NAME)

    post(alice, "stored", **far)
    bulk = post(alice, "bulk", priority="bulk", timeout=30)
    stored = alice.ask("GET", "/v1/messages/stored?wait=15")
    judge_faults(
        [
            f"the new {what} is {it}"
            for what, it in [("bulk one", bulk), ("stored one", stored)]
            if it.outcome != "acknowledged"
        ],
        "both new messages were acknowledged",
    )
