"""The exit code of `send` must give the outcome even if its lines cannot be written.

The control gives it files to write to.
"""

import os
import signal

from harness.lab import NORTH, Network
from harness.setting import CONTROL, WORK, write
from harness.timing import wait_for
from harness.verdict import fault, held, unsure


def closed_pipe():
    reader, writer = os.pipe()
    os.close(reader)
    return writer


def test_exit_code_of_send_gives_the_outcome_without_output() -> None:
    network = Network()
    payment = write("payment.xml", "<payment/>")
    receiver, picky = network.recv(), network.recv("--allow", NORTH)
    if network.send(receiver.address, payment).wait() != 0:
        unsure("a plain send fails")

    def unknown(**output):
        """The first file is acknowledged. The receiver then freezes, and the second is in doubt."""
        frozen, second = network.recv(), WORK / f"second{os.urandom(4).hex()}"
        os.mkfifo(second)
        sender = network.send(frozen.address, payment, second, "--timeout", "2", **output)
        with open(second, "w") as pipe:
            if not wait_for(lambda: len(frozen.lines()) == 2, 5):
                unsure("the first file did not arrive")
            frozen.signal(signal.SIGSTOP)
            pipe.write("<payment/>")
        return sender

    CASES = [
        ("acknowledged", 0, lambda **output: network.send(receiver.address, payment, **output)),
        ("not sent", 1, lambda **output: network.send(picky.address, payment, "--timeout", "1", **output)),
        ("bad input", 2, lambda **output: network.send(receiver.address, WORK / "absent.xml", **output)),
        ("unknown", 3, unknown),
    ]
    wrong = []
    for where, target, streams in (
        ("2>/dev/full", open("/dev/full", "w"), ["stderr"]),
        (">/dev/full", open("/dev/full", "w"), ["stdout"]),
        ("2>&1 into a closed pipe", closed_pipe(), ["stdout", "stderr"]),
    ):
        for outcome, expected, start in CASES:
            code = start(**({} if CONTROL else dict.fromkeys(streams, target))).wait()
            print(f"{where}, {outcome}: exit {code}, expected {expected}")
            if code != expected:
                wrong.append(f"{code} for {expected} ({where})")
    if wrong:
        fault(f"{len(wrong)} of 12 exit codes do not give the outcome: {', '.join(wrong)}")
    held("all 12 exit codes give the outcome")
