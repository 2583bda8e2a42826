"""The `*.audit` files of a restored log do not take the names of those that were moved away before.

A job moves them into one folder with `mv`. A backup is taken, and 20 payments follow and reach the archive. The backup
is restored with --new-id, and pays on until its own segments are moved. The archive must still have the 20 payments.
Control: the gateway is only restarted.
"""

from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need

from .retiring import Retiring

KEYS = [f"payment-{number:02}" for number in range(20)]


def archived() -> int:
    files = [it.read_bytes() for it in (WORK / "archive").iterdir()]
    return sum(any(key.encode() in it for it in files) for key in KEYS)


def test_new_log_replaces_no_archived_segment() -> None:
    start_network()
    alice, bob = Retiring("alice", WORK / "log"), Gateway("bob", Application())
    alice.warm(bob)
    alice.stop()
    shell("cp -r log backup && mkdir archive")
    alice.start()
    for key in KEYS:
        alice.pay(bob, key, timeout=20)
    alice.warm(bob)
    alice.retire_segments()
    shell("mv log/*.audit archive")
    need(archived() == len(KEYS), "the payments did not reach the archive")

    alice.stop()
    if not CONTROL:
        shell("mv log damaged && cp -r backup log")
        alice.command.append("--new-id")
    alice.start()
    alice.warm(bob)
    alice.retire_segments()
    shell("mv log/*.audit archive")
    judge(archived() != len(KEYS), f"the archive has {archived()} of {len(KEYS)} payments")
