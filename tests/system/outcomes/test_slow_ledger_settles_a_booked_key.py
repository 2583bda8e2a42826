"""A booked key settles through a ledger that takes 5 s over each request.

The payer and the first of two instances are killed while the ledger books it. The payer must learn the outcome through the
second. So must another gateway, which voids a paid key as that of a lost log. Control: the ledger takes 2 s.
"""

import asyncio
import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.payer import Payer
from harness.setting import CONTROL
from harness.timing import Later, wait
from harness.verdict import judge


class SlowLedger(Application):
    def serve(self, connection, stream, delivery):
        self.read_body(stream, delivery)
        time.sleep(2 if CONTROL else 5)
        connection.sendall(b"HTTP/1.1 204 X\r\nTessa-Outcome: acknowledged\r\n\r\n")


def test_slow_ledger_settles_a_booked_key() -> None:
    start_network()
    ledger, alice, other = SlowLedger(), Gateway("alice"), Gateway("alice")
    first, second = (Gateway("bob", ledger, ledger=True) for _ in range(2))
    alice.pay(second, "lost", timeout=20)
    other.declare_lost(alice.log_id())
    Later(alice.post, [first, second], "key", timeout=20)
    wait("the POST", lambda: ledger.has("key"))
    first.kill()
    alice.kill()
    alice.start()
    own = Later(alice.outcome, "key", wait=40)
    _, foreign = asyncio.run(Payer(other, second).void("lost", log=alice.log_id(), wait=40))
    words = f"after {len(ledger.deliveries)} requests to the ledger: {own.result()}, and for a lost log {foreign}"
    judge({own.result(), foreign} != {"acknowledged"}, words)
