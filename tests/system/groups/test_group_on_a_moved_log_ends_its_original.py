"""A lone log is moved to other addresses with `--new-id`, and a group is founded on the copy. The operator settles a
held message there as `not_sent`. The original's machine is then started again (TE-1).

Every replica is up. Control: no group is founded.
"""

import time

import pytest

from gateway_log.test_replicas_find_out_a_log_that_went_back import await_saving
from harness.applications import Application
from harness.commands import call, run
from harness.gateways import Gateway, start_network
from harness.groups import Group, Seat
from harness.setting import CONTROL, TESSA
from harness.timing import wait_for
from harness.verdict import Fault, Unsure, held, judge, need
from names.stored import store


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="TE-1: a seat tells no witness that its log's original has ended")
def test_group_on_a_moved_log_ends_its_original() -> None:
    start_network()
    books, group, original = Application(), Group("alice"), Seat("alice", None, False, None)
    bob, copy = Gateway("bob", books, start=False), group.seats[0]
    original.start(alone=True)
    store(original, bob, "k", time.time() + 3600)
    await_saving(original)
    original.stop()
    run("cp", "-a", original.state, copy.state)
    copy.start(alone=True, once=("--new-id",))
    if not CONTROL:
        copy.stop()
        group.found()
    settle = TESSA, "gateway", "settle", "--at", f"127.0.0.1:{copy.port}", "k", "not_sent"
    wait_for(lambda: call(*settle, check=False).returncode == 0, 200, gap=1)
    need(copy.outcome("k") == "not_sent", "it was not settled")
    time.sleep(3)
    try:
        original.start(alone=True)
    except Unsure:
        said = original.log.read_text()[-300:]
        need("must not run again" in said, f"the original did not start: {said}")
        held(f"it is refused: {said}")
    bob.start()
    wait_for(lambda: books.has("k"), 15)
    judge(books.has("k"), f"the copy says {copy.outcome('k')}, and the books have the key: {books.has('k')}")
