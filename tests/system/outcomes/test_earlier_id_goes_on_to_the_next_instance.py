"""Two instances with no ledger. The first one's application is down, and the second is well.

Payments name both, and the id that the payer's log had before its restart, which stays valid. They must go on to the
second instance. So must the new tries of a key from before the restart. Control: the payer does not restart.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS
from harness.timing import tally
from harness.verdict import judge, need


def test_earlier_id_goes_on_to_the_next_instance() -> None:
    start_network()
    alice, both = Gateway("alice"), [Gateway("bob", next(PORTS)), Gateway("bob", Application())]
    headers = [f"Tessa-Log: {alice.log_id()}", "Content-Length: 7"]
    alice.pay(both, "before", timeout=20)
    need(alice.post(both, "again", headers=headers, deadline=time.time() - 1).outcome == "not_sent", "a late try left")
    if not CONTROL:
        need(alice.stop() == 0, "the payer did not stop")
        alice.start()
    new, again = [], []
    for number in range(4):
        time.sleep(1.5)
        new.append(alice.post(both, f"new-{number}", headers=headers, timeout=10))
        time.sleep(1.5)
        again.append(alice.post(both, "again", headers=headers, deadline=time.time() + 10))
    words = (
        f"new keys: {tally(it.outcome for it in new)}; new tries of one: {tally(it.outcome for it in again)}; {new[-1]}"
    )
    judge(any(it.status != 200 for it in new + again), words)
