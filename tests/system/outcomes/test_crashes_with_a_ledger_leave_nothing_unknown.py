"""With a ledger, nothing is unknown 5 s after the last of many kills and power cuts. Control: no crash."""

import asyncio

from harness.gateways import start_network
from harness.verdict import judge
from outcomes.crashes import crash_under_load


def test_crashes_with_a_ledger_leave_nothing_unknown() -> None:
    start_network()
    judge(*asyncio.run(crash_under_load(ledger=True)))
