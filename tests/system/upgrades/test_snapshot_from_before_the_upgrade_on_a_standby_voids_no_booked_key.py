"""A receiver with no ledger has its volume snapshotted before its upgrade. It then books a key, and its machine dies
before the reply. A standby machine, which has been up all along, mounts the snapshot and takes the addresses.

Each machine has a /dev/shm of its own. The replicas are out of reach (TE-2). Control: the snapshot is taken after the
upgrade.
"""

import shutil
import time
from threading import Event

import pytest

from gateway_log.machine import keep_from_witnesses
from harness.applications import Application
from harness.commands import run
from harness.disks import Volume
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.timing import wait
from harness.verdict import Fault, judge
from names.stored import submit

pytestmark = pytest.mark.upgrade


@pytest.mark.xfail(raises=Fault, strict=False, reason="TE-2: another machine's memory is old enough, and has no note")
def test_snapshot_from_before_the_upgrade_on_a_standby_voids_no_booked_key() -> None:
    start_network()
    keep_from_witnesses()
    run("mount", "-t", "tmpfs", "none", "/dev/shm")
    died, volume = Event(), Volume(128)
    books = Application(lambda it: (it.key != "k" or died.wait()) and 204)
    alice, bob = Gateway("alice"), Gateway("bob", books, state=volume.path / "log", program=LAST_RELEASE)
    alice.warm(bob)
    bob.stop()
    bob.command[0] = TESSA
    if CONTROL:
        bob.start()
    run("fsfreeze", "--freeze", volume.path)
    shutil.copyfile(volume.image, WORK / "snapshot")
    run("fsfreeze", "--unfreeze", volume.path)
    if not CONTROL:
        bob.start()
    alice.warm(bob)
    submit(alice, bob, "k", time.time() + 3)
    wait("the payment", lambda: books.has("k"), 10)
    bob.kill()
    died.set()
    time.sleep(3)
    volume.unmount()
    shutil.copyfile(WORK / "snapshot", volume.image)
    run("mount", "-o", "loop", volume.image, volume.path)
    run("umount", "--lazy", "/dev/shm")
    bob.start()
    told = alice.outcome("k", 10)
    judge(told == "not_sent", f"the key is booked, and is {told}")
