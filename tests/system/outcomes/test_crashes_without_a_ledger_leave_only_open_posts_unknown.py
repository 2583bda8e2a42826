"""Without a ledger, only POSTs that the receiver's crash left unanswered stay unknown. Control: no crash."""

import asyncio

from harness.gateways import start_network
from harness.verdict import judge
from outcomes.crashes import crash_under_load


def test_crashes_without_a_ledger_leave_only_open_posts_unknown() -> None:
    start_network()
    judge(*asyncio.run(crash_under_load(ledger=False)))
