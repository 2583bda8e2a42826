"""The disk that holds the standard output of `recv --out` fills up in the middle of a line.

A line that cannot be written goes to standard error. But `Output` writes through Rust's `Stdout`, which
keeps the rest of a short write in its buffer and reports success. So that line is on neither output.
In the control the disk has room.
"""

import os
import signal

from harness import CONTROL, WORK, Network, fault, held, run, unsure, wait_for, write

FILES = 100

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
