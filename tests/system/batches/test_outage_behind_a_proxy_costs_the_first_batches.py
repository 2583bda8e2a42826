"""nginx answers 502 for an application with no ledger, while 200 messages are paid in batches.

Only those that first meet the fault may stay unknown, and none is called rejected. Control: there is no fault.
"""

import pytest

from harness.applications import BatchApplication
from harness.firewall import heal, reject
from harness.gateways import Gateway, start_network
from harness.proxies import Nginx
from harness.setting import CONTROL
from harness.timing import tally
from harness.verdict import judge_faults

pytestmark = pytest.mark.proxies
# What an application that has shown nothing is handed at once.
FIRST_WINDOW = 10


def test_outage_behind_a_proxy_costs_the_first_batches() -> None:
    start_network()
    books = BatchApplication()
    alice, bob = Gateway("alice"), Gateway("bob", Nginx(books.port).port, batches=True)
    alice.warm(bob)
    if not CONTROL:
        reject(f"tcp dport {books.port}")
    during = {}
    for turn in range(4):
        during |= alice.post_batch(bob, {f"during-{turn}-{it}": 1 for it in range(50)})
    health = bob.health()
    heal()
    after = alice.post_batch(bob, {f"after-{it}": 10 for it in range(50)})
    outcomes = list(during.values())
    is_true = {"acknowledged": books.has, "not_sent": lambda key: not books.has(key), "unknown": bool}
    faults = [
        outcomes.count("unknown") > FIRST_WINDOW + 2 and "too many outcomes were lost",
        *(f"{key} is {it}" for key, it in during.items() if it not in is_true or not is_true[it](key)),
        health[0] == 200 and not CONTROL and "there was no alarm",
        set(after.values()) != {"acknowledged"} and f"afterwards they were {tally(after.values())}",
    ]
    judge_faults(faults, f"during the outage they were {tally(outcomes)}, and /health said {health[1]}")
