"""A client at a follower POSTs a chain of ten with `after`, `wait=0` and a timeout of 60 s. The leader then gets SIGTERM,
as for an upgrade. The whole chain is acknowledged (GP-5). Control: a lone gateway gets the chain and the SIGTERM.
"""

import time
from collections import Counter

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.verdict import Fault, judge, need


@pytest.mark.xfail(raises=Fault, strict=False, reason="GP-5: a new leader ends tries that nobody waits for")
def test_hand_over_keeps_the_sends_under_way() -> None:
    start_network()
    bob = Gateway("bob", Application(lambda it: (time.sleep(0.3), 204)[1]))
    if CONTROL:
        leader = client = Gateway("alice")
    else:
        group = Group("alice").found()
        leader, client = group.leader(), group.followers()[1]
    client.warm(bob)
    keys = [f"key-{number}" for number in range(10)]
    for before, key in zip(["", *keys], keys):
        target = client.target(bob, timeout=60, wait="0", after=before)
        reply = client.ask("POST", target, {"Idempotency-Key": key, "Content-Length": "0"})
        need(reply.status == 202, f"{key} was not taken: {reply}")
    need(leader.stop() == 0, "the stop has failed")
    leader.start()
    replies = [client.ask("GET", f"/v1/messages/{key}?wait=30") for key in keys]
    outcomes = Counter(it.outcome for it in replies)
    judge(list(outcomes) != ["acknowledged"], f"the chain is {dict(outcomes)}, its last {replies[-1]}")
