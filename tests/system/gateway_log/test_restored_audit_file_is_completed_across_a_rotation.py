"""The audit file of an idle gateway is written over with its backup, which lacks 20 lines. It is rotated before the next payment.

The two files must have a line for every payment. Control: one payment comes before the rotation.
"""

from pathlib import Path

from harness.applications import Application
from harness.gateways import Gateway, audit_lines, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge


def test_restored_audit_file_is_completed_across_a_rotation() -> None:
    def copied():
        return {it["key"] for it in audit_lines(rotated, file)}

    def pay(count):
        for _ in range(count):
            keys.append(f"payment-{len(keys)}")
            alice.pay(bob, keys[-1])
        wait_for(lambda: keys[-1] in copied(), 20, "the last line")

    start_network()
    file, rotated, keys = Path("audit.jsonl").resolve(), Path("audit.jsonl.1"), []
    alice, bob = Gateway("alice", audit=file), Gateway("bob", Application())
    pay(20)
    backup = file.read_bytes()
    pay(20)
    file.write_bytes(backup)
    if CONTROL:
        pay(1)
    file.rename(rotated)
    alice.reload()
    wait_for(file.exists, 20, "a new file")
    pay(3)
    lost = set(keys) - copied()
    judge(lost, f"{len(lost)} of {len(keys)} payments are in neither file; /health: {alice.health()}")
