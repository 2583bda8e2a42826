"""A batch has messages with 2 s and with 30 s to go, and its packets are lost until the first are late.

None of those may then arrive, although the others' time has not run out. Control: nothing is lost.
"""

import time

from harness.applications import BatchApplication
from harness.disks import slow_down
from harness.firewall import drop, heal
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, need


def test_no_batch_arrives_past_its_first_limit() -> None:
    start_network()
    books = BatchApplication()
    alice, bob = Gateway("alice"), Gateway("bob", books, ledger=False, batches=True)
    alice.warm(bob)
    # Those that come during one sync are released together by the next.
    slow_down(bob.process.pid, "fdatasync", 0.1)

    def pay(name):
        return alice.post_batch(bob, {f"{name}-{it}-{seconds}": seconds for it in range(4) for seconds in (30, 2)})

    pay("trial")
    need(any(len({str(it.key)[-2:] for it in batch}) == 2 for batch in books.batches), "no batch had both kinds")
    if not CONTROL:
        drop(f"tcp dport {books.port} meta length > 200")
    Later(pay, "held")
    time.sleep(5.5)
    heal()
    # The kernel's pauses between resends have doubled to over 3 s.
    time.sleep(4)
    late = [it.key for it in books.deliveries if it.key and it.at > it.deadline + 0.5]
    judge(bool(late), f"{len(books.batches)} batches came; late in them were {late}")
