"""A stored message that an upgraded receiver's operator has settled as not_sent is never POSTed again.

Its payer still runs the last release. The command may refuse instead. Control: the payer has upgraded too.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA
from harness.timing import comes_true, wait
from harness.verdict import held, judge, need


@pytest.mark.long
@pytest.mark.upgrade
def test_operators_not_sent_binds_a_payer_on_the_last_release() -> None:
    start_network()
    statuses = {"failed": 500}
    books = Application(lambda it: statuses.pop(it.key, 204))
    alice, bob = Gateway("alice", program=TESSA if CONTROL else LAST_RELEASE), Gateway("bob", books)
    alice.warm(bob)
    target = alice.target(bob, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": "failed"}).status == 202, "it was not stored")
    wait("the first POST", lambda: books.has("failed"))
    settle = f"gateway settle --at 127.0.0.1:{bob.port} --from {MEMBERS['alice']} failed not_sent"
    if not comes_true(75, lambda: time.sleep(1) or tessa(settle, check=False).returncode == 0):
        held("the command refuses")
    outcome = alice.outcome("failed", wait=30)
    posts = sum(it.key == "failed" for it in books.deliveries)
    judge(posts > 1, f"it was settled as not_sent; POSTs: {posts}; the payer learns {outcome}")
