"""Credit that is lost in an outage stalls no connection.

The downloading end cannot send for 37 s, just as its reader catches up. Afterwards the download must go on or be reset,
not stand still. Connections start a second apart, so that one of them meets the gap between the two timers whatever
their phase. The control's outage lasts 20 s.
"""

import time

import pytest

from harness.lab import ALLOW_ALL, DENY_ALL, Network, reload
from harness.setting import CONTROL, write
from harness.tcp import dial, server
from harness.timing import Later, sleep_until
from harness.verdict import fault, held, unsure

SIZE, OUTAGE = 24 << 20, 20 if CONTROL else 37


@pytest.mark.long
def test_lost_credit_stalls_no_connection() -> None:
    class Download:
        def __init__(self):
            self.socket, self.bytes, self.end, self.last = dial(connect), 0, None, time.monotonic()

        def read(self):
            try:
                while chunk := self.socket.recv(1 << 20):
                    self.bytes, self.last = self.bytes + len(chunk), time.monotonic()
                self.end = "whole" if self.bytes == SIZE else "cut short"
            except OSError:
                self.end = "reset"

    network, policy = Network(), write("alice.yaml", ALLOW_ALL)
    serve = network.serve(server(lambda connection: connection.sendall(bytes(SIZE))))
    connect = network.connect(serve, "--policy", policy)
    downloads = []
    for _ in range(5):
        downloads.append(Download())
        time.sleep(1)
    time.sleep(2)

    began = time.monotonic()
    reload(connect, policy, DENY_ALL)
    threads = [Later(it.read) for it in downloads]
    sleep_until(began + OUTAGE)
    reload(connect, policy, ALLOW_ALL)
    over = time.monotonic()
    for thread in threads:
        thread.join(max(0, over + 60 - time.monotonic()))

    print([(it.end, it.bytes) for it in downloads], connect.errors(), serve.errors())
    fresh = Download()
    Later(fresh.read).join(30)
    if fresh.end != "whole" or not all(it.bytes for it in downloads):
        unsure("the tunnel does not work")
    if stalled := [it for it in downloads if it.end is None and it.last < over]:
        fault(
            f"expected each download to go on or be reset; {len(stalled)} of 5 are open and have had no byte in the 60 s since the "
            f"outage ended (at {stalled[0].bytes} of {SIZE} bytes), while a new one completes"
        )
    if any(it.end == "cut short" for it in downloads):
        fault("a download was cut short and closed in order")
    held(f"the downloads ended: {[it.end for it in downloads]}")
