"""A backup is tried out beside the live gateway, with a --listen and a --bind of its own, as the manual says.
The backup's file `owner` is damaged.

Control: it is whole.
"""

import shutil
from pathlib import Path

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import comes_true
from harness.verdict import Unsure, fault, held, judge


def test_drill_without_an_owner_stops_no_live_gateway() -> None:
    start_network()
    alice, bob = Gateway("alice", state=WORK / "log"), Gateway("bob", Application())
    alice.warm(bob)
    alice.stop()
    shutil.copytree("log", "backup")
    alice.start()
    if not CONTROL:
        Path("backup/owner").write_bytes(b"")
    drill = Gateway("alice", state=WORK / "backup", start=False)
    drill.command.append("--new-id")
    try:
        drill.start()
    except Unsure:
        held(f"the drill is refused: {drill.log.read_text()[-200:]}")
    alice.post(bob, "k")
    if has_stopped := comes_true(3, lambda: not alice.is_running()):
        try:
            alice.start()
        except Unsure:
            fault(f"the live gateway has stopped, and does not start: {alice.log.read_text().splitlines()[-1]}")
    judge(has_stopped, f"the live gateway has stopped: {has_stopped}")
