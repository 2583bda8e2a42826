"""Revoking an address ends a fresh grant from another folder, although the revoker's clock is two minutes behind.

Control: the clock is right.
"""

import time

from harness.clocks import Hook
from harness.commands import tell
from harness.domains import SPREAD
from harness.setting import CONTROL
from harness.verdict import judge
from revocation.by_address import unrecorded_teller


def test_address_is_revoked_although_the_clock_is_behind() -> None:
    _, _, teller, till = unrecorded_teller()
    clock = Hook("behind", "if (clock == CLOCK_REALTIME) time->tv_sec -= *dial;")
    clock.set(0 if CONTROL else 120)
    behind = ["env", *(f"{name}={clock.env[name]}" for name in ("LD_PRELOAD", "DIAL"))]
    done = tell(f"host revoke --ip {teller.ip} --force --net bank", before=behind, check=False)
    time.sleep(SPREAD)
    judge(done.returncode == 0 and teller.pays(till, 8), "it exits 0, and the host pays on", "the exit is true")
