"""An earlier release pays `INV#17`, after a snapshot. The disk goes back, this release starts, and the client asks (TC-3).

Control: the key is `INV-17`.
"""

import shutil
from urllib.parse import quote

import pytest

from harness.applications import Application
from harness.commands import run
from harness.disks import Volume
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.verdict import Fault, judge

pytestmark = pytest.mark.upgrade


@pytest.mark.xfail(raises=Fault, strict=False, reason="TC-3: the form of a key that the log lacks is checked first")
def test_booked_key_with_a_hash_is_not_called_bad_input() -> None:
    start_network()
    key, books = "INV-17" if CONTROL else "INV#17", Application()
    volume = Volume(128)
    alice, bob = Gateway("alice", state=volume.path / "log", program=LAST_RELEASE), Gateway("bob", books)
    alice.warm(bob)
    run("fsfreeze", "--freeze", volume.path)
    shutil.copyfile(volume.image, WORK / "snapshot")
    run("fsfreeze", "--unfreeze", volume.path)
    log = alice.log_header()
    alice.pay(bob, key)
    alice.kill()
    run("umount", volume.path)
    shutil.copyfile(WORK / "snapshot", volume.image)
    run("mount", "-o", "loop", volume.image, volume.path)
    alice.command[0] = TESSA
    alice.start()
    replies = [
        alice.post(bob, key, headers=["Content-Length: 7", *(f"{name}: {it}" for name, it in log.items())]),
        alice.ask("DELETE", f"/v1/messages/{quote(key, safe='')}?to={quote(bob.address, safe='')}", log),
    ]
    judge(any(it.status == 400 for it in replies), "it is booked; POST and DELETE: " + "; ".join(map(str, replies)))
