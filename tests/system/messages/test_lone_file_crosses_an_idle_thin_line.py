"""EP-4: `tessa send` sends files of 150 kB, one at a time, over two idle, sound lines of 1 Mbit/s whose routers report their
queues. Each needs 1.3 s of one line, and has 5 s. All must be acknowledged.

In the control the lines have 10 Mbit/s, and the files are ten times as large.
"""

import os

import pytest

from harness.lab import Network
from harness.setting import CONTROL, WORK
from harness.verdict import fault, held, need

COMMANDS, FILES, SCALE = 8, 4, 10 if CONTROL else 1


@pytest.mark.long
def test_lone_file_crosses_an_idle_thin_line() -> None:
    network, file, lines = Network(alice_mbit=SCALE), WORK / "file", []
    file.write_bytes(os.urandom(150_000 * SCALE))
    receiver = network.recv("--out", WORK / "inbox")
    for _ in range(COMMANDS):
        send = network.send(receiver.address, *[file] * FILES, "--timeout", 5)
        send.wait()
        lines += send.said().splitlines()
        if send.wait():
            break
    saved = [it.read_bytes() for it in (WORK / "inbox").glob("[0-9]*")]
    paid, in_doubt = (sum(outcome in it for it in lines) for outcome in (": acknowledged", ": outcome unknown"))
    need(paid <= len(saved) <= paid + in_doubt, f"{len(saved)} files came, and the sender says {lines}")
    need(set(saved) <= {file.read_bytes()}, "a file was damaged")
    need(paid or not network.send(receiver.address, file, "--timeout", 50).wait(), "no file crosses even in 50 s")
    if failed := [it.split(": ", 1)[1].split(";")[0] for it in lines if ": acknowledged" not in it]:
        fault(f"{len(failed)} of {len(lines)} files failed: {failed}")
    held(f"all {len(lines)} files were acknowledged")
