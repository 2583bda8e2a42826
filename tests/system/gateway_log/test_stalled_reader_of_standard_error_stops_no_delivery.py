"""A stalled reader of a gateway's standard error stops no delivery.

A gateway's standard error is a pipe whose reader has stalled. Its application answers 500 to one message, which is
logged. Later payments must be delivered, or /health must say that they are not. Control: the pipe has room.
"""

import os

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import held, judge


def test_stalled_reader_of_standard_error_stops_no_delivery() -> None:
    start_network()
    application = Application(lambda delivery: 500 if delivery.key == "bad" else 204)
    _reader, writer = os.pipe()
    alice, bob = Gateway("alice"), Gateway("bob", application, log=writer)
    alice.pay(bob, "before")
    if not CONTROL:
        # Stands for the lines that have gathered since the reader stalled.
        filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
        try:
            while True:
                os.write(filler, b"\n")
        except BlockingIOError:
            pass
    alice.post(bob, "bad", timeout=2)
    replies = [alice.post(bob, f"after-{n}", timeout=2) for n in range(3)]
    if all(it.status == 200 for it in replies):
        held("the later payments were acknowledged")
    pages = []
    for _ in range(4):
        try:
            pages.append(bob.health())
        except OSError:
            pages.append("no answer")
    words = f"the later payments got {[it.status for it in replies]}, and /health said {pages}"
    judge(any(it.status == 504 for it in replies) or (200, "ok") in pages, words)
