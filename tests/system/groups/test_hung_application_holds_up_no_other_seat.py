"""Each seat POSTs to its own instance of the application, and that of the first hangs. Payments that come to another
seat are still acknowledged (GP-4). Control: the three are lone gateways.
"""

import time
from collections import Counter

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import Fault, judge, say


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="GP-4: all seats share one limit on open messages")
def test_hung_application_holds_up_no_other_seat() -> None:
    start_network()
    hung, sound = (
        Application(lambda it: (time.sleep(0 if "warm" in (it.key or "warm") else 300), 204)[1]),
        Application(),
    )
    if CONTROL:
        bobs = [Gateway("bob", it) for it in (hung, sound, sound)]
    else:
        group = Group("bob", sound)
        first = group.seats[0]
        first.command = [it.replace(f":{sound.port}/", f":{hung.port}/") for it in first.command]
        bobs = group.found().gateways()
    alice, paying = Gateway("alice"), []
    for it in bobs:
        alice.warm(it)
    # Fifty a second for 24 s, to each seat in turn as by a name.
    for number in range(1200):
        paying.append(Later(alice.post, bobs[number % 3 :] + bobs[: number % 3], f"key-{number}", timeout=5))
        time.sleep(0.02)
    replies = [it.result() for it in paying]
    say("".join((it.outcome or "?")[0] for it in replies))
    say([it.health() for it in bobs])
    others = [it for number, it in enumerate(replies) if number % 3]
    outcomes = Counter(it.outcome for it in others)
    judge(list(outcomes) != ["acknowledged"], f"those to the sound seats are {dict(outcomes)}, the last {others[-1]}")
