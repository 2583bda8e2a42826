"""The log is on an overlay whose layers are on different file systems, as on a machine with a read-only root.
A message is stored, the gateway is stopped, and the overlay is mounted again, as by a reboot. Nothing is copied.

The message is forwarded "through outages and restarts".
Control: both layers are on one file system.
"""

import time

from harness.applications import Application
from harness.commands import run
from harness.disks import Disk, Volume
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import Unsure, judge, need, say


def check():
    disk, root = Volume(64).path, WORK / "root"
    lower, upper, scratch = (disk if CONTROL else Disk().path) / "lower", disk / "upper", disk / "scratch"
    for folder in lower, upper, scratch, root:
        folder.mkdir()
    mount = (
        "mount",
        "-t",
        "overlay",
        "none",
        "-o",
        f"lowerdir={lower},upperdir={upper},workdir={scratch},xino=off",
        root,
    )
    run(*mount)
    application = Application()
    alice, bob = Gateway("alice", state=root / "state", start=False), Gateway("bob", application, start=False)
    alice.start()
    headers = {"Idempotency-Key": "statement", "Content-Length": "0"}
    reply = alice.ask("POST", alice.target(bob, deadline=time.time() + 3600, wait="0"), headers)
    need(reply.status == 202 and reply.body.get("stored"), f"it was not stored: {reply}")
    alice.stop()
    run("umount", root)
    run(*mount)
    # Such an overlay numbers its folders in the order in which they are first used.
    (root / "another-programs").mkdir()
    try:
        alice.start()
    except Unsure:
        say(alice.log.read_text().splitlines()[-1])
        alice.command.append("--new-id")
        alice.start()
    bob.start()
    has_come = wait_for(lambda: application.has("statement"), 40)
    start = "asks for --new-id" if "--new-id" in alice.command else "starts"
    return not has_come, f"the gateway {start}, and the stored message is {alice.outcome('statement', 2)}"


def test_untouched_log_on_an_overlay_is_no_copy() -> None:
    start_network()
    judge(*check())
