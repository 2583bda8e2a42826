"""A host leaves a replica that keeps sending but answers nothing.

One of its two replicas sends empty lookup messages as fast as they are read. Control: the same messages, three a
second.
"""

import json
import shutil
import socket
import time

from harness.applications import Application
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, PORTS, WORK
from harness.timing import Later
from harness.verdict import judge

EMPTY_LOOKUP = b"\x00\x00\x00\x02\x22\x00"


def babble(connection):
    try:
        while True:
            connection.sendall(EMPTY_LOOKUP if CONTROL else EMPTY_LOOKUP * 100_000)
            time.sleep(0.3 if CONTROL else 0.01)
    except OSError:
        pass


def accept(listener):
    while True:
        Later(babble, listener.accept()[0])


def pays(bob, place):
    """From a host whose topology has the broken replica in this place."""
    name, port = f"host-{place}", next(PORTS)
    Later(accept, socket.create_server(("127.0.0.1", port)))
    MEMBERS[name], layout = MEMBERS["alice"], json.loads((WORK / "alice" / "topology.json").read_text())
    layout["control_service"][f"control-{place}"] = {"addr": f"127.0.0.1:{port}"}
    shutil.copytree(WORK / "alice", WORK / name)
    (WORK / name / "topology.json").write_text(json.dumps(layout))
    return Gateway(name).post(bob, name, timeout=20)


def test_host_leaves_a_replica_that_babbles() -> None:
    start_network()
    bob = Gateway("bob", Application())
    replies = [it.result() for it in [Later(pays, bob, place) for place in (0, 2)]]
    judge(any(it.status != 200 for it in replies), "; ".join(map(str, replies)))
