"""A receiver with no ledger is snapshotted before its upgrade. It then books a key, and dies before its reply.

Its disk goes back, and its machine is rebooted. The replicas are out of reach (TC-5). Control: the snapshot is taken
after the upgrade.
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
from harness.verdict import judge
from names.stored import submit

pytestmark = pytest.mark.upgrade


def test_receiver_that_went_back_past_its_upgrade_voids_no_booked_key() -> None:
    start_network()
    keep_from_witnesses()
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
    run("mount", "-t", "tmpfs", "none", "/dev/shm")
    bob.start()
    told = alice.outcome("k", 10)
    judge(told == "not_sent", f"the key is booked, and is {told}")
