"""A tunnel whose log cannot be written must go on carrying connections.

The serving end logs to a pipe whose reader has gone, and the connecting end to a disk that has filled up.
One client then resets its connection, which both ends log. The control leaves both logs writable.
"""

import os
import time

from harness.commands import run
from harness.lab import Network
from harness.setting import CONTROL, WORK
from harness.tcp import abort, dial, echo, echoes, round_trip, server
from harness.verdict import fault, held, unsure


def test_carries_on_with_an_unwritable_log() -> None:
    network, port = Network(), server(echo)
    disk = WORK / "disk"
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=64k", "none", disk)

    broken = []
    for number, side in enumerate(("serve", "connect")):
        reader, writer = os.pipe()
        log = open(disk / f"{side}.log", "ab", buffering=0)
        serve = network.serve(port, bind=31100 + number, stderr=writer)
        connect = network.connect(serve, bind=31200 + number, stderr=log)
        bystander, rude = dial(connect), dial(connect)
        if not (echoes(bystander) and echoes(rude)):
            unsure("the tunnel does not work")
        if not CONTROL and side == "serve":
            os.close(reader)
        elif not CONTROL:
            try:
                while True:
                    log.write(b"\n" * 4096)
            except OSError:
                pass
        abort(rude)
        time.sleep(2)
        program, cause = (serve, "a closed pipe") if side == "serve" else (connect, "a full disk")
        if not program.is_running():
            broken.append(f"`tunnel {side}` exited {program.wait()} on {cause}")
        elif not (echoes(bystander) and round_trip(connect)):
            broken.append(f"`tunnel {side}` stopped carrying connections on {cause}")

    if broken:
        fault("expected the tunnel to outlive its log; " + "; ".join(broken))
    held("both ends went on carrying an old and a new connection")
