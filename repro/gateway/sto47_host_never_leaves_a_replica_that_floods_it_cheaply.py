"""One of a host's two replicas answers no question, and sends empty lookup messages as fast as they are read.

A host leaves a replica that is silent for 2 s, or that sends more than it can read. But these messages are too cheap
for the bound on one reading, and those that wait in the decoder count as progress of a long answer (`take_progress`).
So it never asks the sound replica. Control: the same messages, three a second.
"""

import json
import shutil
import socket
import time

from harness import CONTROL, MEMBERS, PORTS, WORK, Application, Gateway, Later, main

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


def check():
    bob = Gateway("bob", Application())
    replies = [it.result() for it in [Later(pays, bob, place) for place in (0, 2)]]
    return any(it.status != 200 for it in replies), "; ".join(map(str, replies))


main(check)
