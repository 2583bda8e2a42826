"""The receiving bank's clock is 1.9 s ahead, within the 2 s that the promises allow. Payments have timeout=1.5.

"The ledger needs no clock": they must be booked. Control: the clocks agree.
"""

import os
from itertools import islice
from unittest.mock import patch

from examples.banks import LANGUAGES, Bank, xml
from harness.clocks import Hook
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge

AHEAD = """if (clock == CLOCK_REALTIME) {
    long sum = time->tv_nsec + *dial;
    time->tv_sec += sum / 1000000000, time->tv_nsec = sum % 1000000000;
}"""


def fault_of(language):
    hook = Hook("ahead", AHEAD)
    hook.set(0 if CONTROL else 1_900_000_000)
    alice = Gateway("alice")
    with patch.dict(os.environ, hook.env):
        bank = Bank(language)
    alice.pay(bank, "before", timeout=20, **xml())
    # On a busy machine some may really take that long.
    replies = (alice.post(bank, f"payment-{n}", timeout=1.5, **xml()) for n in range(20))
    booked = len(list(islice((it for it in replies if it.outcome == "acknowledged"), 4)))
    return booked < 4 and f"{language}: {booked} of 20 are booked"


def check():
    faults = [said for language in LANGUAGES if (said := fault_of(language))]
    return bool(faults), "; ".join(faults) or "both ledgers booked"


def test_ledger_with_a_clock_ahead_books() -> None:
    start_network()
    judge(*check())
