"""Without a ledger, only POSTs that the receiver's crash left unanswered stay unknown. Control: no crash."""

import asyncio

from crashes import crash_under_load
from harness import main

main(lambda: asyncio.run(crash_under_load(ledger=False)))
