"""Gateways, `send` and `recv`, a tunnel and the library all keep their promises while random faults are played.

SEED (1) draws the load and the faults, which last LOAD_S (60). FAULTS picks among the names in `load.Faults` (all), and
AT_ONCE is the most at a time (3). ODD=0 leaves out empty messages, clients that hang up, and applications that answer
before they have read. The folder KEEP gets the record and the logs. Control: no faults, and no odd requests.
"""

import asyncio

import pytest


@pytest.mark.full_only
def test_every_client_keeps_its_promises_under_random_faults() -> None:
    # This starts its network, so it must happen inside the namespaces.
    from soak import load

    asyncio.new_event_loop().run_until_complete(load.main())
