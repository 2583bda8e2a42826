"""CLI-11: a connection made while `tunnel serve` is stopped for 20 s must outlast that, as any outage (C3).

The stopped end's goodbye made the request to open end as "no such endpoint". In the control it is stopped for 2 s.
"""

import signal
import time

from harness import CONTROL, Network, background, echo, fault, held, round_trip, server, unsure

network, port, results = Network(), server(echo), []
serve = network.serve(port)
connect = network.connect(serve)
if not round_trip(connect):
    unsure("the tunnel does not work")
serve.signal(signal.SIGTERM)
call = background(lambda: (time.sleep(0.1), results.append(round_trip(connect, 40))))
serve.wait()
time.sleep(2 if CONTROL else 20)
network.serve(port)
call.join()
if results != [True]:
    fault(f"expected the client to wait for the successor; it was reset: {connect.errors()}")
held("the client waited, and the successor served it")
