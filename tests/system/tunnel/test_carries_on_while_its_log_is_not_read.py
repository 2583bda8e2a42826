"""A stalled reader of its log does not freeze a tunnel.

The program that reads the serving end's log stops reading, and clients reset 600 connections. Other connections must go
on, and SIGTERM must still stop the tunnel. In the control the log is read.
"""

import os
import signal

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import abort, dial, echo, echoes, server
from harness.timing import Later, wait_for
from harness.verdict import fault, held, unsure


def test_carries_on_while_its_log_is_not_read() -> None:
    def drain():
        while os.read(reader, 1 << 16):
            pass

    network, (reader, writer) = Network(), os.pipe()
    if CONTROL:
        Later(drain)
    serve = network.serve(server(echo), stderr=writer)
    connect = network.connect(serve)
    bystander = dial(connect)
    if not echoes(bystander):
        unsure("the tunnel does not work")

    carried = 0
    while carried < 600 and echoes(connection := dial(connect), 5):
        abort(connection)
        carried += 1
    goes_on = echoes(bystander, 5)
    serve.signal(signal.SIGTERM)
    stops = wait_for(lambda: not serve.is_running(), 8)
    summary = (
        f"{carried} of 600 connections were carried; an older one {'goes on' if goes_on else 'stands still'}; "
        f"SIGTERM {'stops the tunnel' if stops else 'has no effect in 8 s'}"
    )
    if carried < 600 or not goes_on or not stops:
        fault(f"expected the tunnel to work while its log waits; {summary}")
    held(summary)
