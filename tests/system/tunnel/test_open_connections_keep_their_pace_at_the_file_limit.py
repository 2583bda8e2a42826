"""Open connections keep their pace at the limit on files.

The connecting end runs under `ulimit -n 1024`, and 1,050 clients connect. Those without room must wait, and those that
are open must not slow down. The control's limit is 4,096.
"""

import statistics
import time

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import dial, echo, echoes, server
from harness.verdict import fault, held, unsure


def test_open_connections_keep_their_pace_at_the_file_limit() -> None:
    def round_trip_ms():
        times = []
        for _ in range(15):
            began = time.monotonic()
            if not echoes(bystander, 20):
                fault(
                    f"expected waiting connections not to hold up open ones; an open one had no answer for "
                    f"{time.monotonic() - began:.0f} s: {connect.errors()}"
                )
            times.append((time.monotonic() - began) * 1000)
        return statistics.median(times)

    network = Network()
    connect = network.connect(network.serve(server(echo)), prefix=["prlimit", f"--nofile={4096 if CONTROL else 1024}"])
    bystander = dial(connect)
    if not echoes(bystander):
        unsure("the tunnel does not work")
    before, others = round_trip_ms(), []
    for _ in range(1050):
        others.append(dial(connect))
        time.sleep(0.002)
    time.sleep(2)
    after = round_trip_ms()
    print(connect.errors())
    summary = f"an open connection's round trip was {before:.0f} ms, and is {after:.0f} ms while others wait"
    if after > 3 * before + 60:
        fault(f"expected waiting connections not to hold up open ones; {summary}")
    held(summary)
