"""Watches the machine: stalls of the scheduler and the disk, and each process's memory."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from audit.record import Recorder, Sample, Stall

_CPU_STALL_S = 0.2
_DISK_STALL_S = 0.5
_PERIOD_S = 0.5


def start_canaries(folder: Path, pid_files: list[Path]) -> list[subprocess.Popen[str]]:
    """Processes of their own, so that the check's threads do not look like a stall."""
    command = [sys.executable, "-m", "audit.machine", str(folder)]
    return [subprocess.Popen(c, text=True) for c in (command, [*command, *map(str, pid_files)])]


def sample(node: str, pid: int) -> Sample:
    try:
        resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[1:3])
    except OSError:
        resident = shared = 0
    kib = os.sysconf("SC_PAGE_SIZE") // 1024
    return Sample(node, pid, time.time(), resident * kib or None, (resident - shared) * kib)


def _disk_stalls(folder: Path) -> Iterator[Stall | None]:
    with (folder / "canary").open("wb", buffering=0) as file:
        while True:
            start = time.time()
            os.pwrite(file.fileno(), os.urandom(8), 0)
            os.fsync(file.fileno())
            yield Stall(start, time.time()) if time.time() - start > _DISK_STALL_S else None


def _cpu_stalls(pid_files: list[str]) -> Iterator[Stall | None]:
    """A canary that only sleeps sees one core's queue, so ask the kernel how long nodes waited."""
    before: dict[str, float] = {}
    last = time.time()
    while True:
        waited = _seconds_waited(pid_files)
        longest = max(
            (waited[thread] - before[thread] for thread in waited.keys() & before.keys()), default=0
        )
        now = time.time()
        yield Stall(min(last, now - longest), now) if longest > _CPU_STALL_S else None
        before, last = waited, now


def _seconds_waited(pid_files: list[str]) -> dict[str, float]:
    """By thread: its total time ready to run but without a core."""
    waited = {}
    for pid_file in pid_files:
        with contextlib.suppress(OSError, ValueError), open(pid_file, "rb", 0) as pid:
            tasks = f"/proc/{int(pid.read())}/task"
            for thread in os.listdir(tasks):
                with open(f"{tasks}/{thread}/schedstat", "rb", 0) as stat:
                    waited[thread] = int(stat.read().split()[1]) / 1e9
    return waited


def _watch(folder: Path, pid_files: list[str]) -> None:
    recorder, parent = Recorder(folder / "stalls.jsonl"), os.getppid()
    for stall in _cpu_stalls(pid_files) if pid_files else _disk_stalls(folder):
        if stall:
            recorder.add(stall)
        if os.getppid() != parent:
            return
        time.sleep(_PERIOD_S)


if __name__ == "__main__":
    _watch(Path(sys.argv[1]), sys.argv[2:])
