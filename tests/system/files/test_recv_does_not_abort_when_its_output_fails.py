"""`recv` does not abort when its output fails.

`recv --out inbox 2>&1 | logger`, and the logger goes away. `recv` may go on or stop with an error, but it must not
abort. The control keeps the pipe open.
"""

import os
import time

from harness.lab import Network
from harness.setting import CONTROL, WORK, write
from harness.verdict import fault, held, unsure


def test_recv_does_not_abort_when_its_output_fails() -> None:
    network, inbox = Network(), WORK / "inbox"
    reader, writer = os.pipe()
    receiver = network.recv("--out", inbox, stdout=writer, stderr=writer)
    os.close(writer)
    pipe = os.fdopen(reader)
    address = next(line for line in pipe if not line.startswith("{")).strip()
    if network.send(address, write("first.xml", "first")).wait() != 0:
        unsure("the first file was not acknowledged")
    if not CONTROL:
        pipe.close()
    code = network.send(address, write("second.xml", "second")).wait()
    time.sleep(2)
    saved = "second" in [it.read_text() for it in inbox.iterdir()]
    state = "runs" if receiver.is_running() else f"exited {receiver.wait()}"
    summary = f"recv {state}; the second file is {'saved' if saved else 'not saved'} and its sender exited {code}"
    if not receiver.is_running() and receiver.wait() > 3:
        fault(f"expected recv to go on or to stop with an error; {summary}")
    if code == 0 and not saved or code == 1 and saved:
        fault(f"the sender was told the wrong outcome; {summary}")
    held(summary)
