"""A restored log outlasts a power cut.

It is restored from a copy, started with --new-id, and takes a payment. The power fails before the kernel has written
the restored files back by itself. Control: the operator syncs after the restore.
"""

from harness.applications import Application
from harness.commands import run
from harness.disks import Volume
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import Unsure, fault, judge


def test_restored_log_outlasts_a_power_cut() -> None:
    start_network()
    volume = Volume(64)
    state, backup = volume.path / "state", WORK / "backup"
    alice, bob = Gateway("alice", state=state), Gateway("bob", Application())
    alice.warm(bob)
    alice.stop()
    run("mv", state, backup)
    run("cp", "-a", backup, state)
    if CONTROL:
        run("sync", "-f", state)
    alice.command.append("--new-id")
    alice.start()
    alice.command.pop()
    alice.pay(bob, "payment")
    alice.kill()
    volume.cut_power()
    try:
        alice.start()
    except Unsure:
        fault(f"the gateway does not start: {alice.log.read_text().splitlines()[-1]}")
    outcome = alice.outcome("payment", wait=10)
    judge(outcome != "acknowledged", f"after the power cut the payment is {outcome}")
