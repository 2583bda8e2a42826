"""Before a ledger, a proxy's "try again" proves nothing.

The application books a payment, and dies before it answers. Until the payer's POST has ended, its proxy answers 503 with
Retry-After. Control: it gives no Retry-After.
"""

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need


class LedgerBehindProxy(Application):
    is_down = False

    def serve(self, connection, stream, delivery):
        self.read_body(stream, delivery)
        refusal = "503 X" + ("" if CONTROL else "\r\nRetry-After: 5")
        head = refusal if self.is_down else "200 X\r\nTessa-Outcome: acknowledged"
        connection.sendall(f"HTTP/1.1 {head}\r\nContent-Length: 0\r\n\r\n".encode())


def test_only_the_ledger_says_not_sent() -> None:
    start_network()
    ledger = LedgerBehindProxy()
    alice, bob = Gateway("alice"), Gateway("bob", ledger, ledger=True)
    alice.warm(bob)
    ledger.is_down = True
    told = [alice.post(bob, "payment").outcome]
    need(ledger.has("payment"), "the ledger never got the payment")
    ledger.is_down = False
    told += [alice.outcome("payment", wait=30), alice.void("payment")]
    judge(told != ["unknown", "acknowledged", "acknowledged"], f"it is booked; POST, GET and DELETE say {told}")
