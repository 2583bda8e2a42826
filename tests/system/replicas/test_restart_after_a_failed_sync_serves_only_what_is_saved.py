"""A replica that restarts after a failed sync does not take the page cache for the disk.

A replica's store is on ext4 on a thin volume, whose pool is full while it writes. It is stopped, room is made, and it
is started again. S1: what it then serves as saved must be on the disk, so the log must read the same after a remount.
Control: the pool never fills.
"""

import time

from harness.commands import shell
from harness.disks import thin_volume
from harness.segments import ANY_CORE
from harness.setting import CONTROL, WORK
from harness.spaces import Network, wait_for_segments
from harness.timing import wait_for
from harness.verdict import fault, held


def test_restart_after_a_failed_sync_serves_only_what_is_saved() -> None:
    thin_volume()
    net = Network()
    core = net.member("K", core=True, replicas=1)
    a = net.member("A", replicas=1)
    for _ in range(40):
        net.link(core, a)
    net.make_keys()
    replica = core.replicas[0]
    (core.folder / "data").symlink_to(WORK / "mounted")
    replica.data.mkdir()
    shell("sync -f mounted")
    if not CONTROL:
        shell("dd if=/dev/zero of=pool/filler bs=4k", check=False)
    core.start()
    a.start()
    if not CONTROL:
        wait_for(lambda: "disk" in replica.page("health"), 20, "a failed sync", gap=0.1)
    time.sleep(5)
    replica.stop()
    shell("rm -f pool/filler")

    replica.start()
    saved = wait_for_segments(replica, ANY_CORE, a, 20).segments
    wait_for(lambda: "disk" not in replica.page("health"), 20, "a good sync", gap=0.1)
    time.sleep(3)
    # Each process has the volume mounted in a namespace of its own.
    core.stop(), a.stop()
    file = replica.data / "store.log"
    cached = file.read_bytes()
    shell("umount mounted && mount -o loop pool/image mounted")
    on_disk = file.read_bytes()
    shell("umount mounted")
    if on_disk != cached:
        wrong = sum(one != other for one, other in zip(cached, on_disk)) + abs(len(cached) - len(on_disk))
        fault(
            f"{len(saved)} segments counted as saved, but {wrong} of the log's {len(cached)} bytes are not on the disk"
        )
    held(f"all {len(cached)} bytes of the log are on the disk")
