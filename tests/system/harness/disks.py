"""Disks that fill up, are slow, or lose power."""

import fcntl
import os
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .commands import call, run
from .process import Process
from .setting import PORTS, WORK
from .timing import wait
from .verdict import AT_END, need


class Disk:
    """A tmpfs."""

    def __init__(self, mib: int = 1) -> None:
        self.path = WORK / f"disk-{next(PORTS)}"
        self.path.mkdir()
        run("mount", "-t", "tmpfs", "-o", f"size={mib}m", "none", self.path)

    def fill(self) -> None:
        with open(self.path / "filler", "ab", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(4096))

    def free(self) -> None:
        (self.path / "filler").unlink(missing_ok=True)


class Volume(Disk):
    """An ext4 file system of its own, on an image in memory."""

    # EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, from linux/ext4.h.
    SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2

    def __init__(self, mib: int) -> None:
        self.image, self.path = Disk(mib).path / "image", WORK / f"volume-{next(PORTS)}"
        self.path.mkdir()
        run("mkfs.ext4", "-q", self.image, f"{mib}m")
        run("mount", "-o", "loop", self.image, self.path)
        # Not even SIGKILL ends a process that waits for a frozen file system.
        AT_END.append(lambda: call("fsfreeze", "--unfreeze", self.path, check=False))

    def fill(self) -> None:
        """Takes all its room, with little memory."""
        with open(self.path / "filler", "wb") as filler, suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, self.image.stat().st_size)
        super().fill()

    def free(self) -> None:
        """For good, even if its power is cut."""
        super().free()
        run("sync", self.path)

    def fail(self) -> None:
        """Drops what was not synced, and fails every call until its power is cut."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, self.SHUTDOWN, struct.pack("I", self.WITHOUT_FLUSH))
        os.close(descriptor)

    def cut_power(self) -> None:
        """Drops what was not synced. No process may have a file open on it."""
        self.fail()
        self.unmount()
        run("mount", "-o", "loop", self.image, self.path)

    def unmount(self) -> None:
        """A child that another thread has just forked has this process's files open for a moment."""
        wait(f"{self.path} to be free", lambda: call("umount", self.path, check=False).returncode == 0, 10)


def thin_volume() -> tuple[Path, Path]:
    """Makes `pool`, and mounts ext4 from pool/image at `mounted`. Its syncs fail while the pool is full."""
    pool, mounted = WORK / "pool", WORK / "mounted"
    pool.mkdir()
    mounted.mkdir()
    image = pool / "image"
    run("mount", "-t", "tmpfs", "-o", "size=40m", "none", pool)
    run("dd", "if=/dev/zero", f"of={image}", "bs=1M", "count=32")
    run("mkfs.ext4", "-q", "-b", "4096", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0", image)
    run("fallocate", "-l", "32M", image)
    run("mount", "-o", "loop", image, mounted)
    run("fstrim", mounted)
    return pool, mounted


def slow_down(pid: int, calls: str, seconds: float) -> "subprocess.Popen[str]":
    """Has each of these system calls of a process take so long, until the result is terminated."""
    tracer, delay = Process(), f"inject={calls}:delay_enter={int(seconds * 1e6)}"
    tracer.launch(
        "strace", "-f", "-o", os.devnull, "-p", pid, "-e", f"trace={calls}", "-e", delay, stderr=subprocess.PIPE
    )
    need(tracer.process.stderr and "attached" in tracer.process.stderr.readline(), "strace could not attach")
    time.sleep(0.3)
    return tracer.process
