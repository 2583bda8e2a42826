"""Reads a node's alarms, as an operator's monitoring would."""

import http.client
import time

from audit.clients.base import Bench
from audit.record import Health


def watch(bench: Bench, node: str, for_s: float) -> None:
    """Records the node's `/health` every second."""
    until = time.time() + for_s
    while not bench.stop.wait(1) and time.time() < until:
        start = time.time()
        connection = http.client.HTTPConnection(str(bench.lab.nodes[node].metrics), timeout=2)
        try:
            connection.request("GET", "/health")
            reply = connection.getresponse()
            status, text = reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            status, text = 0, str(error)
        finally:
            connection.close()
        bench.recorder.add(Health(node, start, time.time(), status, text))
