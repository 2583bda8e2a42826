"""A router outlives its log.

The log cannot be written (its reader has gone; its disk is full), and then one link fails. The router must go on
forwarding over its other link. Control: the log stays writable.
"""

import contextlib
import os
import subprocess
import time

from harness.commands import run
from harness.routers import Member, link
from harness.setting import CONTROL
from harness.stand_ins import Host, Neighbour
from harness.verdict import fault, held, need


def reader_gone():
    reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    return reader.stdin, lambda: (reader.kill(), reader.wait())


def disk_full():
    os.mkdir("disk")
    run("mount", "-t", "tmpfs", "-o", "size=64k", "none", "disk")
    log = open("disk/router.log", "ab", buffering=0)

    def fill():
        with contextlib.suppress(OSError):
            while True:
                log.write(b"\n" * 512)

    return log, fill


def test_forwards_with_an_unwritable_log() -> None:
    faults = []
    for first, case in ((1, reader_gone), (4, disk_full)):
        log, spoil = case()
        member = Member(first, link(first, first + 1), link(first, first + 2)).start(stderr=log)
        steady, failing, host = Neighbour(first + 1, member), Neighbour(first + 2, member), Host(member)
        member.await_up(first + 1, first + 2)
        need(host.reaches(steady), "nothing crosses the link at first")
        if not CONTROL:
            spoil()
        failing.cut()
        time.sleep(4)
        if not host.reaches(steady, 3):
            faults.append(f"{case.__name__.replace('_', ' ')}: exit status {member.process.poll()}")
    if faults:
        fault(
            f"one link failed while the log could not be written, and the healthy link carries nothing ({'; '.join(faults)})"
        )
    held("the router went on forwarding")
