"""`recv --out` gets SIGTERM while the reader of its lines is stalled. The reader goes on 12 s later.

A line is the only record of a file's sender, so "up to 1 MiB of them wait, and further ones go to standard error"
(tools.md). But 10 s after the signal, the thread in commands/interrupt.rs ends the process. The lines that wait are
then in neither place, though their files were acknowledged. In the control the reader goes on after 2 s.
"""

import os
import signal
import time

from harness import CONTROL, WORK, Network, fault, held, write

network, inbox = Network(), WORK / "inbox"
inbox.mkdir()
reading, writing = os.pipe()
receiver = network.recv("--out", inbox, stdout=writing)
os.close(writing)
address = os.read(reading, 999).decode().strip()
sender = network.send(address, *[write(f"payment-{it}", "x") for it in range(1000)])
try:
    sender.wait(25)
except Exception:
    sender.signal(signal.SIGTERM)
    sender.wait()
receiver.signal(signal.SIGTERM)
time.sleep(2 if CONTROL else 12)
said = os.fdopen(reading).read()
code = receiver.wait()
said += receiver.err.read_text()
names = os.listdir(inbox)
if missing := [it for it in names if it not in said]:
    fault(f"{len(missing)} of {len(names)} saved files have no line on either output; recv exited with {code}")
held(f"each of {len(names)} saved files has its line")
