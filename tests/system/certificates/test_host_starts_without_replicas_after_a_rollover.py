"""After a rollover, a host starts and pays inside its member with no replica up (M15, L10).

Control: no rollover.
"""

import time

from harness.clearing import house_and_bank
from harness.domains import SPREAD, replace_root
from harness.setting import CONTROL
from harness.verdict import judge


def test_host_starts_without_replicas_after_a_rollover() -> None:
    house, bank, trc = house_and_bank()
    till, teller = bank.host("till").recv(), bank.host("teller").gateway()
    teller.must_pay(till)
    if not CONTROL:
        replace_root(house, [house], trc, grace="0s")
    time.sleep(SPREAD + 2)
    teller.must_pay(till)

    bank.stop(1)
    teller.must_pay(till)
    teller.stop()
    pays = teller.pays(till, 6)
    said = teller.said
    bank.start(1)
    teller.must_pay(till)
    judge(not pays, f"with the replica down, the host could not pay after its restart: {said}", "it paid")
