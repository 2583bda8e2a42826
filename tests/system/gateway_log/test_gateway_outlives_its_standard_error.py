"""A gateway outlives its standard error.

A gateway's standard error is a file on a full disk, or a pipe whose reader has gone. Its application answers 500 to
some messages, which is logged. The gateway must keep running. Control: the log can be written.
"""

import os
import time

from harness.applications import Application
from harness.disks import Disk
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import fault, held


def test_gateway_outlives_its_standard_error() -> None:
    start_network()
    application = Application(lambda delivery: 500 if delivery.key == "bad" else 204)
    alice, disk, (reader, writer) = Gateway("alice"), Disk(), os.pipe()
    gateways = {
        "a full disk": Gateway("bob", application, log=disk.path / "log"),
        "a broken pipe": Gateway("bob", application, log=writer),
    }
    for bob in gateways.values():
        alice.pay(bob, "before")
    if not CONTROL:
        # The log's last page is used up too.
        with open(disk.path / "log", "ab") as log:
            log.write(b"\n" * (-log.tell() % 4096))
        disk.fill()
        os.close(reader)

    faults = []
    for name, bob in gateways.items():
        alice.post(bob, "bad", timeout=2)
        time.sleep(1)
        if bob.process.poll() is not None:
            faults.append(f"on {name} it ended with status {bob.process.returncode}")
        elif (reply := alice.post(bob, "after")).status != 200:
            faults.append(f"on {name} the next payment got {reply}")
    if faults:
        fault("expected the gateway to outlive its log; " + "; ".join(faults))
    held("both gateways kept delivering")
