"""A message is never handed over later than 2 s after its sender's deadline.

`recv` prints into a pipe whose reader is busy for a while, and is sent 200 KB with a timeout of 2 s. What has not been
written 6 s later must not become a whole line (TA-3). Control: 2 KB, which the pipe holds.
"""

import fcntl
import os
import struct
import termios
import time

from harness.lab import Network
from harness.setting import CONTROL, write
from harness.timing import Later
from harness.verdict import judge, say


def test_recv_writes_no_long_line_late() -> None:
    network, (reading, writing) = Network(), os.pipe()
    network.recv(stdout=writing)
    os.close(writing)
    address = os.read(reading, 999).decode().strip()
    sender = network.send(address, write("statement.xml", "x" * (2000 if CONTROL else 200_000)), "--timeout", "2")
    sender.wait()
    say(sender.said())
    time.sleep(6)
    (in_time,) = struct.unpack("i", fcntl.ioctl(reading, termios.FIONREAD, bytes(4)))
    line = Later(os.fdopen(reading, "rb").readline)
    line.join(5)
    whole = 0 if line.is_alive() or not line.value.endswith(b"\n") else len(line.value)
    words = f"{whole - in_time} bytes and the line's end were written over 6 s after the deadline"
    judge(whole > in_time, words, "no line was ended late")
