"""`recv --out 2>&1` loses no line on a pipe that another holder has made non-blocking, and whose reader is late.

Control: the pipe blocks.
"""

import os

import pytest

from harness.lab import Network
from harness.setting import CONTROL, WORK, write
from harness.verdict import fault, held, unsure

FILES = 1500


@pytest.mark.long
def test_recv_waits_for_a_non_blocking_pipe() -> None:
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
