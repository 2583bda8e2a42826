"""A member's router, replica and gateway each run as process 1 of a container.

They must pay, reload at SIGHUP, and end at SIGTERM within a container's 10 s. Control: they are not process 1.
"""

import os
import re
import signal
from pathlib import Path

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.process import Process, daemon
from harness.setting import CONTROL
from harness.timing import comes_true, wait_for
from harness.verdict import judge_faults

CONTAINER = ["unshare", "--fork", "--mount", "--ipc", "--uts"] + ["--pid", "--mount-proc"] * (not CONTROL)


def send(container: Process, which: int) -> None:
    """To its first process, as a container's engine does."""
    pid = container.process.pid
    os.kill(int(wait_for(Path(f"/proc/{pid}/task/{pid}/children").read_text, 5, "a container", 0.001)), which)


def test_daemons_run_as_process_1() -> None:
    member = start_network()["bob"]
    member.stop()
    alice, bob = Gateway("alice"), Gateway("bob", Application(), start=False)
    bob.command[:0] = CONTAINER
    containers = [(bob, bob.log, 0)]
    for name, folder, code in ("control-1", "bob-1", 0), ("router-A", "bob-router", 128 + signal.SIGTERM):
        containers.append((container := Process(), log := Path(f"{name}.log"), code))
        container.launch(*CONTAINER, *daemon(name, folder), stderr=log)
    bob.start()
    alice.warm(bob)
    faults = []
    for container, log, _ in containers:
        before = len(log.read_text())
        send(container, signal.SIGHUP)
        has_reloaded = comes_true(10, lambda: re.search("reloaded", log.read_text()[before:]))
        faults += [f"{log.name} tells of no reload"] * (not has_reloaded)
    alice.warm(bob)
    for container, log, code in containers:
        send(container, signal.SIGTERM)
        ended = container.wait() if comes_true(10, lambda: not container.is_running()) else "no end"
        faults += [f"that of {log.name} has {ended} at SIGTERM"] * (ended != code)
    judge_faults(faults, "each has paid, reloaded and stopped")
