"""A follower never goes on in silence past lines that it would miss, or in another history of its log."""

import shutil
import time

from gateway_log.retiring import Retiring
from harness.applications import Application
from harness.commands import run, shell
from harness.disks import Volume
from harness.gateways import Follower, Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait, wait_for
from harness.verdict import judge, need


def test_restore_gives_no_verdict_a_second_line() -> None:
    """OR-3. A stored message is open in the backup. Control: the gateway is only restarted."""
    start_network()
    state, books = WORK / "log", Application()
    alice, bob = Gateway("alice", state=state), Gateway("bob", books, start=False)
    target = alice.target(bob, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": "stored"}).status == 202, "it was not stored")
    alice.stop()
    shell("cp -a log backup")
    bob.start()
    alice.start()
    follower = Follower(state)
    wait("its line", follower.keys, 30)
    alice.stop()
    follower.signal("STOP")
    if not CONTROL:
        shell("mv log damaged && cp -a backup log")
        alice.command.append("--new-id")
    alice.start()
    need(alice.outcome("stored", wait=30) == "acknowledged", "its verdict did not come")
    need(len(books.deliveries) == 1, "it was paid twice")
    follower.signal("CONT")
    said = [follower.refusal()]
    follower.stop()
    follower.start()
    said.append(follower.refusal())
    marks = [it.get("second_hand", False) for it in follower.lines() + logged(state)]
    is_right = marks == [False, not CONTROL] and all(("restored" in it) != CONTROL for it in said)
    judge(not is_right, f"the follower said {said}; its lines and the log's are second hand: {marks}")


def test_disk_that_went_back_is_refused_though_its_log_has_grown() -> None:
    """So is `/v1/outcomes`. The gateway keeps the log's id. Control: the disk is only mounted again."""
    start_network()
    volume, snapshot = Volume(128), WORK / "snapshot"
    state = volume.path / "log"
    alice, bob = Gateway("alice", state=state), Gateway("bob", Application())

    def remount(*copy):
        alice.stop()
        run("umount", volume.path)
        if copy:
            shutil.copyfile(*copy)
        run("mount", "-o", "loop", volume.image, volume.path)
        alice.start()

    alice.pay(bob, "first", timeout=20)
    remount(volume.image, snapshot)
    alice.pay(bob, "lost", timeout=20)
    follower = Follower(state)
    wait("both lines", lambda: len(follower.keys()) == 2, 10)
    follower.stop()
    listed = alice.ask("GET", "/v1/outcomes?after=0").body["position"]
    remount(*[snapshot, volume.image] * (not CONTROL))
    later = [f"later-{n}" for n in range(10)]
    for key in later:
        alice.pay(bob, key, timeout=20)
    follower.start()
    said, keys = follower.refusal(), follower.keys()[2:]
    page = alice.ask("GET", f"/v1/outcomes?after={listed}")
    is_continued = keys == later == [it["key"] for it in page.body.get("outcomes", [])]
    is_refused = not keys and "went back" in said and page.status == 400
    judge(not (is_continued if CONTROL else is_refused), f"it said {said!r}, and printed {keys}; the list: {page}")


def test_segments_that_were_moved_away_are_named_and_can_be_put_back() -> None:
    """Control: they are only renamed to `*.audit`."""
    start_network()
    state = WORK / "log"
    alice, bob = Retiring("alice", state), Gateway("bob", Application())
    alice.pay(bob, "first", timeout=20)
    follower = Follower(state)
    wait("its line", follower.keys, 10)
    follower.signal("STOP")
    for key in "second", "third":
        alice.pay(bob, key, timeout=20)
        alice.retire_segments()
    if not CONTROL:
        shell("mkdir archive && mv log/*.audit archive")
    alice.pay(bob, "last", timeout=20)
    follower.signal("CONT")
    said = "" if CONTROL else follower.refusal()
    if "moved out" in said:
        shell("mv archive/* log")
        follower.start()
    is_whole = wait_for(lambda: follower.keys() == ["first", "second", "third", "last"], 10)
    judge(not is_whole, f"it said {said!r}, and has {follower.keys()}")
