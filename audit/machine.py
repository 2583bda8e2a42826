"""Watches the machine: stalls of the scheduler and the disk, and each process's memory."""

import os
import subprocess
import sys
import time
from pathlib import Path

from audit.record import Recorder, Sample, Stall

_NAP_S = 0.02
_CPU_STALL_S = 0.1
_DISK_STALL_S = 0.5


def start_canaries(folder: Path) -> list[subprocess.Popen[str]]:
    """Processes of their own, so that the check's threads do not look like a stall."""
    command = [sys.executable, "-m", "audit.machine", str(folder)]
    return [subprocess.Popen([*command, kind], text=True) for kind in ("cpu", "cpu", "cpu", "disk")]


def sample(node: str, pid: int) -> Sample:
    try:
        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    except OSError:
        pages = 0
    return Sample(node, pid, time.time(), pages * os.sysconf("SC_PAGE_SIZE") // 1024 or None)


def _canary(folder: Path, kind: str) -> None:
    recorder, parent = Recorder(folder / "stalls.jsonl"), os.getppid()
    with (folder / f"canary-{kind}").open("wb", buffering=0) as file:
        before = time.time()
        while os.getppid() == parent:
            limit = _NAP_S + _CPU_STALL_S
            time.sleep(_NAP_S)
            if kind == "disk":
                time.sleep(10 * _NAP_S)
                os.pwrite(file.fileno(), os.urandom(8), 0)
                os.fsync(file.fileno())
                limit = 11 * _NAP_S + _DISK_STALL_S
            now = time.time()
            if now - before > limit:
                recorder.add(Stall(before, now))
            before = now


if __name__ == "__main__":
    _canary(Path(sys.argv[1]), sys.argv[2])
