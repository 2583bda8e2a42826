"""A connection made while `tunnel serve` is stopped for 20 s outlasts that, as it would any outage (C3).

In the control it is stopped for 2 s.
"""

import signal
import time

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import echo, round_trip, server
from harness.timing import Later
from harness.verdict import fault, held, unsure


def test_new_connection_outlasts_a_planned_stop() -> None:
    network, port, results = Network(), server(echo), []
    serve = network.serve(port)
    connect = network.connect(serve)
    if not round_trip(connect):
        unsure("the tunnel does not work")
    serve.signal(signal.SIGTERM)
    call = Later(lambda: (time.sleep(0.1), results.append(round_trip(connect, 40))))
    serve.wait()
    time.sleep(2 if CONTROL else 20)
    network.serve(port)
    call.join()
    if results != [True]:
        fault(f"expected the client to wait for the successor; it was reset: {connect.errors()}")
    held("the client waited, and the successor served it")
