"""A host that has read its folder in the middle of a copy takes up its renewed grant afterwards.

The copy stalls for 3 s inside the chain's file, after grants.pem. Control: the copy does not stall.
"""

import shutil
import time

from harness.library import Flow
from harness.machines import start_house_and_bank
from harness.setting import CONTROL, WORK
from harness.verdict import judge_faults, need

LIFETIME = 20


def test_host_takes_up_a_grant_after_half_a_copy() -> None:
    house, bank = start_house_and_bank()
    payer, payee = bank.host(start=False), house.host()
    payer.grant("--lifetime", f"{LIFETIME}s")
    began = time.monotonic()
    payer.start().first_payment(payee)
    flow = Flow(payer, payee, rate=10)

    staged = WORK / "staged"
    payer.grant(out=staged)
    chain = next((payer.dir / "crypto/as").glob("*.pem"))
    whole = chain.read_text()
    if not CONTROL:
        chain.write_text(whole[:200])
    shutil.copy(staged / "crypto/host/grants.pem", payer.dir / "crypto/host")
    time.sleep(3)
    chain.write_text(whole)
    need(time.monotonic() - began < LIFETIME - 5, "the set-up was too slow")
    time.sleep(began + LIFETIME + 5 - time.monotonic())
    flow.stop()
    outcomes = payer.burst(payee)
    payer.stop()
    payer.start().first_payment(payee)
    judge_faults(
        not outcomes["acknowledged"]
        and f"the folder has had a 7-day grant for 20 s, but payments end "
        f"{dict(outcomes)} since the old one ran out; restarted from the same folder, the host pays",
        "the host took up its new grant",
    )
