"""The seats have equal disks and one log, so all three fill together. As at a lone gateway, outcomes can still be asked
for, and the group resumes once there is room (GP-8). Control: a lone gateway.
"""

import pytest

from harness.applications import Application
from harness.disks import Disk
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import comes_true, sample, tally
from harness.verdict import Fault, judge_faults, say


def answer(delivery):
    delivery.answer = b"x" * 8000
    return 200


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="GP-8: the file `raft` has no reserve")
def test_full_disks_still_give_outcomes() -> None:
    start_network()
    disks, bob = [Disk(48), Disk(48), Disk(48)], Gateway("bob", Application(answer))
    for disk in disks:
        (disk.path / "filler").write_bytes(bytes(27 << 20))
    states = tuple(it.path / "log" for it in disks)
    alice = Gateway("alice", state=states[0]) if CONTROL else Group("alice", states=states).found().seats[1]
    alice.pay(bob, "before", timeout=20)
    for batch in range(300):
        try:
            outcomes = alice.post_batch(bob, {f"key-{batch}-{number}": 10 for number in range(100)})
        except KeyError:
            outcomes = {"": None}
        if None in outcomes.values():
            break
    say(f"batch {batch} is refused: {tally(outcomes.values())}; {alice.health()}")

    def ask():
        reply = alice.ask("GET", "/v1/messages/before")
        # A client that goes on trying.
        alice.post(bob, "refused", timeout=1)
        return reply.status, reply.outcome or reply.body.get("reason")

    replies = sample(ask, 10)
    faults = [set(replies) != {(200, "acknowledged")} and f"a GET of a paid key gets {tally(replies)}"]
    for disk in disks:
        disk.free()
    faults += [not comes_true(20, lambda: alice.post(bob, "after").status == 200) and "it does not resume"]
    judge_faults(faults, "outcomes were given, and it has resumed")
