"""Disks that fill up, or are slow."""

import os
import subprocess
import time
from contextlib import suppress

from .commands import run
from .process import Process
from .setting import PORTS, WORK
from .verdict import need


class Disk:
    """A tmpfs of 1 MiB."""

    def __init__(self) -> None:
        self.path = WORK / f"disk-{next(PORTS)}"
        self.path.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=1m", "none", self.path)

    def fill(self) -> None:
        with open(self.path / "filler", "ab", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(4096))

    def free(self) -> None:
        (self.path / "filler").unlink(missing_ok=True)


def slow_down(pid: int, calls: str, seconds: float) -> "subprocess.Popen[str]":
    """Has each of these system calls of a process take so long, until the result is terminated."""
    tracer, delay = Process(), f"inject={calls}:delay_enter={int(seconds * 1e6)}"
    tracer.launch(
        "strace", "-f", "-o", os.devnull, "-p", pid, "-e", f"trace={calls}", "-e", delay, stderr=subprocess.PIPE
    )
    need(tracer.process.stderr and "attached" in tracer.process.stderr.readline(), "strace could not attach")
    time.sleep(0.3)
    return tracer.process
