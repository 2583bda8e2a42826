"""All three seats of a receiver with no ledger get SIGTERM, as the manual asks for a new key or `--keep`, while its
application takes a second over five payments. It acknowledges them, and so must the gateways after their start (GP-3).

Control: the receiver is a lone gateway.
"""

import time
from collections import Counter

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import Later, wait
from harness.verdict import Fault, judge, say


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="GP-3: idle seats leave first, and take the majority")
def test_stop_of_all_seats_keeps_the_verdicts() -> None:
    start_network()
    books = Application(lambda it: (time.sleep(1 if it.key.startswith("key") else 0), 204)[1])
    group = None if CONTROL else Group("bob", books).found()
    alice, bobs = Gateway("alice"), group.gateways() if group else [Gateway("bob", books)]
    alice.warm(bobs)
    keys = [f"key-{number}" for number in range(5)]
    for key in keys:
        Later(alice.post, bobs, key, timeout=10)
    wait("the application to have them", lambda: all(map(books.has, keys)), gap=0.01)
    for it in bobs:
        it.signal("TERM")
    say(f"they have exited with {[it.wait() for it in bobs]}")
    for it in bobs:
        it.start()
    if group:
        group.wait_until_whole()
    replies = [it.result() for it in [Later(alice.ask, "GET", f"/v1/messages/{key}?wait=30") for key in keys]]
    outcomes = Counter(it.outcome for it in replies)
    judge(list(outcomes) != ["acknowledged"], f"the payments are {dict(outcomes)}, the first {replies[0]}")
