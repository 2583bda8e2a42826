"""A gateway's disk goes back, and its replicas' first answer is partial: one has an old disk, one an empty disk, and the
third is down. That one has saved the log's mark, and returns once the gateway has taken some payments.

Control: the second is down too, so that there is no partial answer.
"""

import shutil

from gateway_log.machine import Machine
from gateway_log.test_replicas_find_out_a_log_that_went_back import (
    await_saving,
    is_witnessed,
    start_with_three_replicas,
)
from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway
from harness.setting import CONTROL, WORK
from harness.timing import wait, wait_for
from harness.verdict import judge, say


def test_replica_without_a_majority_clears_no_log() -> None:
    member, books = start_with_three_replicas(), Application()
    machine = Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", books)
    alice.warm(bob)
    await_saving(alice)
    member.stop(1)
    machine.take_snapshot()
    former = alice.log_id()
    alice.pay(bob, "k", timeout=20)
    await_saving(alice)

    alice.kill()
    member.stop(2, 3)
    shutil.rmtree("alice-2/data")
    member.start(1, *[2] * (not CONTROL))
    wait("the first replica", member.status, 30)
    run("umount", machine.volume.path)
    shutil.copyfile(WORK / "snapshot", machine.volume.image)
    run("mount", "-o", "loop", machine.volume.image, machine.volume.path)
    alice.start()
    say(f"is_witnessed is {wait_for(lambda: is_witnessed(alice), 6)}")
    for _ in range(5):
        alice.warm(bob)
    member.start(3, *[2] * CONTROL)
    if wait_for(lambda: not alice.is_running(), 30):
        alice.start()
    await_saving(alice)
    alice.stop()
    alice.start()
    told = alice.ask("GET", "/v1/messages/k", {"Tessa-Log": former})
    judge(told.status != 421, f"the log was {former} and is {alice.log_id()}; the paid key gets {told}")
