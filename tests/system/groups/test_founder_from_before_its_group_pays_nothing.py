"""A lone gateway's machine is snapshotted before it founds a group. A stored message is then settled as `not_sent`.
Seat 1's machine goes back to that snapshot, and so starts alone again, while the other two seats go on.

Every replica is up. Control: the machine's disk is only mounted again, and it starts as seat 1.
"""

import shutil
import time

import pytest

from gateway_log.test_replicas_find_out_a_log_that_went_back import await_saving, is_witnessed
from harness.applications import Application
from harness.commands import call, run
from harness.disks import Volume
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL, TESSA, WORK
from harness.timing import wait_for
from harness.verdict import Unsure, held, judge, need, say
from names.stored import store


@pytest.mark.long
def test_founder_from_before_its_group_pays_nothing() -> None:
    start_network()
    books, volume = Application(), Volume(128)
    bob, group = Gateway("bob", books, start=False), Group("alice", states=(volume.path / "log", None, None))
    first, second, _ = group.seats
    first.start(alone=True)
    store(first, bob, "k", time.time() + 3600)
    await_saving(first)
    first.stop()
    run("fsfreeze", "--freeze", volume.path)
    shutil.copyfile(volume.image, WORK / "snapshot")
    run("fsfreeze", "--unfreeze", volume.path)

    group.found()
    second.void("k", 1)
    settle = TESSA, "gateway", "settle", "--at", f"127.0.0.1:{second.port}", "k", "not_sent"
    wait_for(lambda: call(*settle, check=False).returncode == 0, 200, gap=1)
    need(second.outcome("k") == "not_sent", "it was not settled")
    first.kill()
    volume.unmount()
    if not CONTROL:
        shutil.copyfile(WORK / "snapshot", volume.image)
    run("mount", "-o", "loop", volume.image, volume.path)
    try:
        first.start(alone=not CONTROL)
    except Unsure:
        need(not CONTROL, "the seat did not start")
        held(f"it is refused: {first.log.read_text()[-300:]}")
    if not CONTROL:
        say(f"it is witnessed: {is_witnessed(first)}; /health {first.health()}")
    bob.start()
    wait_for(lambda: books.has("k"), 10)
    judge(books.has("k"), f"the group says {second.outcome('k')}, and the books have the key: {books.has('k')}")
