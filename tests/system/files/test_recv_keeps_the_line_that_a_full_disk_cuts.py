"""A line of `recv --out` that a full disk cuts short goes to standard error.

In the control the disk has room.
"""

import os
import signal

from harness.commands import run
from harness.lab import Network
from harness.setting import CONTROL, WORK, write
from harness.timing import wait_for
from harness.verdict import fault, held, unsure

FILES = 100


def test_recv_keeps_the_line_that_a_full_disk_cuts() -> None:
    network, inbox, disk = Network(), WORK / "inbox", WORK / "disk"
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=1m" if CONTROL else "size=4k", "none", disk)
    lines = disk / "lines"
    receiver = network.recv("--out", inbox, stdout=open(lines, "w"))
    address = wait_for(lambda: lines.read_text().strip(), 30)
    if network.send(address, *[write("payment", "pay")] * FILES).wait():
        unsure("not every file was acknowledged")
    receiver.signal(signal.SIGTERM)
    receiver.wait()
    said = lines.read_text() + receiver.err.read_text()
    if lacking := [name for name in os.listdir(inbox) if name not in said]:
        last = lines.read_text().splitlines()[-1]
        fault(f"{len(lacking)} of {FILES} acknowledged files have no line on either output; the last there is {last!r}")
    held(f"each of {FILES} files has its line")
