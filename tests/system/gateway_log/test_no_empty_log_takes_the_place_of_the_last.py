"""A gateway that does not find its log does not begin an empty one (LG-2).

After a payment it is started again with two new addresses, or while its --state is not there, or is empty
beside a host's folder that takes no notes. It keeps its log or refuses, and does not call the paid key not sent.
Control: nothing has changed.
"""

import subprocess

from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need


def check(change):
    start_network()
    disk = WORK / "disk"
    alice = Gateway("alice", state=None if change == "addresses" else disk / "log")
    alice.pay(Gateway("bob", Application()), "paid", timeout=20)
    alice.kill()
    if change == "addresses" and not CONTROL:
        alice = Gateway("alice", start=False)
    elif not CONTROL:
        disk.rename(WORK / "unmounted")
    if change == "read-only":
        shell("mkdir -p disk/log empty/elsewhere && mount -o bind,ro empty alice/data/payments")
    said = WORK / "said"
    alice.launch(*alice.command, stdout=subprocess.PIPE, stderr=said)
    if alice.process.stdout and alice.process.stdout.readline():
        outcome = alice.void("paid")
        judge(outcome != "acknowledged", f"the paid key is {outcome}")
    else:
        need(not CONTROL, "the gateway did not start")
        option = "--state" if change == "addresses" else "--new-log"
        judge(option not in said.read_text(), f"it refused: {said.read_text()}")


def test_new_addresses_begin_no_log() -> None:
    check("addresses")


def test_missing_disk_begins_no_log() -> None:
    check("disk")


def test_empty_mount_point_begins_no_log_beside_a_read_only_folder() -> None:
    check("read-only")
