"""Two users each run a gateway from one host's folder, with a --state of their own.

The second can only read that folder, and begins its log after the first has. Control: it is the only one.
"""

import os
import subprocess

from files.as_root import AS_USER
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import fault, judge


def test_another_users_note_stops_no_start() -> None:
    start_network()
    run("chmod", "a+rx", WORK)
    run("chmod", "-R", "a+rX", WORK / "alice")
    if not CONTROL:
        Gateway("alice", state=WORK / "first")
    state, said = WORK / "second", WORK / "said"
    state.mkdir()
    os.chown(state, 1000, 1000)
    second = Gateway("alice", state=state, start=False)
    second.launch(*AS_USER, *second.command, stderr=said)
    if not (second.wait(30) and "--new-log" in said.read_text()):
        fault(f"it does not ask for --new-log: {said.read_text()[-100:]}")
    second.launch(*AS_USER, *second.command, "--new-log", stdout=subprocess.PIPE, stderr=said)
    has_started = second.process.stdout and second.process.stdout.readline()
    judge(not has_started, f"it refused: {said.read_text()[-100:]}", "it started")
