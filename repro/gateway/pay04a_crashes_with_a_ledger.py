"""With a ledger, nothing is unknown 5 s after the last of many kills and power cuts. Control: no crash."""

import asyncio

from crashes import crash_under_load
from harness import main

main(lambda: asyncio.run(crash_under_load(ledger=True)))
