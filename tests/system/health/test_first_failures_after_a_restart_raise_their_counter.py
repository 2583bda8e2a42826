"""The counter behind TessaPaymentsFailing is seen to rise when a restarted gateway's stored messages all fail.

`rate` sees no rise in a series whose first sample has the failures already. They end at once here, since the key
that they follow is voided. Control: a payment to that member comes first.
"""

import re
import time

from harness.applications import Application
from harness.gateways import MEMBERS, Gateway, start_network
from harness.pages import get
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge, need

SERIES = f'tessa_gateway_payments_total{{direction="sent",member="{MEMBERS["bob"]}",outcome="not_sent"}}'


def test_first_failures_after_a_restart_raise_their_counter() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    target = alice.target(bob, deadline=time.time() + 3600, wait="0", after="head")
    for number in range(20):
        need(alice.ask("POST", target, {"Idempotency-Key": f"stored-{number}"}).status == 202, "it was not stored")
    alice.stop()
    alice.start()
    if CONTROL:
        alice.warm(bob)

    def samples() -> list[str]:
        return re.findall(rf"^{re.escape(SERIES)} (\d+)$", get(("127.0.0.1", alice.port), "metrics", 10), re.M)

    time.sleep(2)
    before = samples()
    alice.void("head")
    wait("20 failures", lambda: samples() == ["20"])
    judge(not before, "the series first appears with the value 20", f"it rises from {before} to 20")
