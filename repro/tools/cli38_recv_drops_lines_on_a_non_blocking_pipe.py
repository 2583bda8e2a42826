"""`recv --out 2>&1` writes to a pipe that another holder has made non-blocking. Its reader is late.

A full pipe is then taken for a failed write. The line does not wait, but goes to standard error, which is as full.
Control: the pipe blocks.
"""

import os

from harness import CONTROL, WORK, Network, fault, held, unsure, write

FILES = 1500

net = Network()
reader, writer = os.pipe()
os.set_blocking(writer, CONTROL)
recv = net.recv("--out", WORK / "inbox", stdout=writer, stderr=writer)
os.close(writer)
printed = os.fdopen(reader)
address = next(line for line in printed if not line.startswith("{")).strip()
if net.send(address, *[write("payment", "pay 100")] * FILES).wait(120):
    unsure("not every file was acknowledged")
recv.signal("TERM")
lines = sum("/inbox/" in line for line in printed)
if lines < FILES:
    fault(f"{FILES} files were saved, and only {lines} have a line")
held("every file has its line")
