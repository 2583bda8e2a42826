"""`gateway audit --net` prints the logs that the folder notes too, and a line that two of them have only once.

The log is copied to another disk, and goes on there with --state and --new-id. Control: it stays where it was.
"""

import json

from harness.applications import Application
from harness.commands import shell, tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge


def test_audit_of_a_hosts_folder_has_all_its_logs() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    alice.pay(bob, "before", timeout=20)
    if not CONTROL:
        bob.stop()
        shell("cp -a bob/data/payments/1 disk")
        bob.command += ["--state", "disk", "--new-id"]
        bob.start()
    alice.pay(bob, "booked", timeout=20)
    keys = [json.loads(line)["key"] for line in tessa("gateway audit --net bob").stdout.splitlines()]
    judge(keys != ["before", "booked"], f"it lists {keys}")
