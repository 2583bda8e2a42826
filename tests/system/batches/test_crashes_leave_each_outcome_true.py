"""Both gateways are killed, and lose power, while batches pass at both ends. Control: no crash.

With a ledger nothing stays unknown, and without one only the messages of the batches that were open.
"""

import asyncio

from harness.gateways import start_network
from harness.verdict import judge
from outcomes.crashes import crash_under_load


def test_crashes_amid_batches_with_a_ledger_leave_nothing_unknown() -> None:
    start_network()
    judge(*asyncio.run(crash_under_load(ledger=True, per_request=10)))


def test_crashes_amid_batches_without_a_ledger_leave_only_open_ones_unknown() -> None:
    start_network()
    judge(*asyncio.run(crash_under_load(ledger=False, per_request=10)))
