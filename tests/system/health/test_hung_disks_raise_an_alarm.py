"""Replicas whose disks hang raise an alarm.

The disks of two of a core's three replicas hang: writes neither end nor fail. Nothing is saved any more. O4, S5: a
replica that acknowledges nothing must say so, as it does on a full disk. Segments live 15 s here, so that there is
something to save. The control leaves the disks alone.
"""

import time

import pytest

from harness.commands import shell
from harness.setting import CONTROL, TESSA, WORK
from harness.spaces import Network, wait_for_paths
from harness.verdict import fault, held, say

SAVED = "tessa_registrations_total.outcome=.saved.."


@pytest.mark.long
def test_hung_disks_raise_an_alarm() -> None:
    shell(
        "mkdir pool mounted && mount -t tmpfs none pool && truncate -s 32M pool/image && mkfs.ext4 -q pool/image && "
        "mount -o loop pool/image mounted"
    )
    net = Network()
    core = net.member("K", core=True, segment_lifetime_s=15)
    a, b = net.member("A", replicas=1), net.member("B", replicas=1)
    net.link(core, a), net.link(core, b)
    net.make_keys()
    (core.folder / "data").mkdir()
    for replica in core.replicas[:2]:
        (WORK / "mounted" / replica.name).mkdir()
        replica.data.symlink_to(WORK / "mounted" / replica.name)
    for member in net.members:
        member.start()
    wait_for_paths(a, b)
    address = b.receive()
    time.sleep(3)

    if not CONTROL:
        shell("fsfreeze --freeze mounted")
    try:
        before = sum(it.metric(SAVED) for it in core.replicas)
        time.sleep(40)
        saved = sum(it.metric(SAVED) for it in core.replicas) - before
        health = [it.page("health").strip() for it in core.replicas]
        say(
            f"a payment: {a.send(address)}\n  doctor: {shell(f'{TESSA} doctor --net {core.folder}', check=False).strip()}"
        )
    finally:
        shell("fsfreeze --unfreeze mounted", check=False)
    text = f"{saved:.0f} segments were saved in 40 s, and the core's replicas say {health}"
    fault(text) if not saved and set(health) == {"ok"} else held(text)
