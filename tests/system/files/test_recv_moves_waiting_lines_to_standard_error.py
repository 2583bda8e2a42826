"""Every line that `recv --out` cannot write goes to standard error.

Its reader stalls, and then ends, with nearly 1 MiB of lines waiting. A shell loop reads standard error without a pause.
In the control the reader ends at the start.
"""

import os
import signal
import subprocess
import time

from harness.commands import run
from harness.lab import Network
from harness.setting import CONTROL, WORK, write
from harness.verdict import fault, held, unsure

SENDERS, EACH = 40, 330


def test_recv_moves_waiting_lines_to_standard_error() -> None:
    network, inbox = Network(), WORK / "in"
    inbox.mkdir()
    run("mount", "-t", "tmpfs", "none", inbox)
    os.chdir(WORK)
    logger = subprocess.Popen(["bash", "-c", 'while read -r line; do echo "$line"; done >log'], stdin=subprocess.PIPE)
    receiver = network.recv("--out", "in", stdout=subprocess.PIPE, stderr=logger.stdin)
    logger.stdin.close()
    pipe = receiver.process.stdout
    address = pipe.readline().strip()
    if CONTROL:
        pipe.close()
    payment = write("payment", "pay")
    senders = [network.send(address, *[payment] * EACH) for _ in range(SENDERS)]
    if any(sender.wait(120) for sender in senders):
        unsure("not every file was acknowledged")
    # The reader takes what is in the pipe while recv is paused, so no line is lost there.
    receiver.signal(signal.SIGSTOP)
    time.sleep(0.3)
    said = "" if CONTROL else os.read(pipe.fileno(), 1 << 20).decode()
    pipe.close()
    receiver.signal(signal.SIGCONT)
    time.sleep(2)
    receiver.signal(signal.SIGTERM)
    receiver.wait()
    logger.wait()
    log = (WORK / "log").read_text()
    names = {word.rpartition("/")[2] for word in (said + log).split()}
    files = os.listdir(inbox)
    if lacking := [name for name in files if name not in names]:
        fault(f"{len(lacking)} of {len(files)} acknowledged files have no line on either output")
    held(f"each of {len(files)} files has its line")
