"""An application with no ledger books a payment, and the reply is a redirect, or an error that a proxy may give (PX-1).

The key must be booked once and stay unknown, alone or in a batch. Control: the reply is 500.
"""

from harness.applications import Application, BatchApplication
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge_faults

STATUSES = 301, 307, 308, 405, 407, 408, 426, 503


def check(books: Application, option: str) -> None:
    def reply(connection, status, body=b""):
        # A probe gets 202.
        is_faulty = fault and books.deliveries[-1].key == str(fault) and status != 202
        head = f"{500 if CONTROL else fault} X\r\nLocation: /in/\r\nRetry-After: 0" if is_faulty else f"{status} X"
        connection.sendall(f"HTTP/1.1 {head}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)

    start_network()
    books.reply, books.answer, fault = reply, lambda delivery: 204 if delivery.key else 202, None
    alice, bob = Gateway("alice"), Gateway("bob", start=False)
    bob.command += [option, f"http://127.0.0.1:{books.port}/in"]
    bob.start()
    alice.warm(bob)
    faults = []
    for fault in STATUSES:
        key = str(fault)
        alice.post(bob, key, timeout=3)
        wait_for(lambda key=key: books.has(key), 20, f"the booking of {key}")
        # The gateway then holds no message back.
        alice.pay(bob, f"after-{key}", timeout=20)
        told, times = alice.void(key, wait=1), sum(it.key == key for it in books.deliveries)
        faults.append((told, times) != ("unknown", 1) and f"after a {fault} it was booked {times} x, and is {told}")
    judge_faults(faults, "each was booked once, and is unknown")


def test_status_after_a_booking_proves_nothing() -> None:
    check(Application(), "--deliver-to")


def test_status_after_the_booking_of_a_batch_proves_nothing() -> None:
    check(BatchApplication(), "--deliver-batches-to")
