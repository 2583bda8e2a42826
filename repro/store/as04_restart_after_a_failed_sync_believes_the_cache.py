"""A replica's store is on ext4 on a thin volume, whose pool is full while it writes. It is stopped, room is made,
and it is started again.

S1: what it then serves as saved must be on the disk, so the log must read the same after a remount.
Control: the pool never fills.
"""

import time

from harness import ANY_CORE, CONTROL, WORK, Network, fault, held, sh, wait_for, wait_for_segments

sh(
    "mkdir pool mounted && mount -t tmpfs -o size=40m none pool && dd if=/dev/zero of=pool/image bs=1M count=32 && "
    "mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 pool/image && "
    "fallocate -l 32M pool/image && mount -o loop pool/image mounted && fstrim mounted"
)
net = Network()
core = net.member("K", core=True, replicas=1)
a = net.member("A", replicas=1)
for _ in range(40):
    net.link(core, a)
net.make_keys()
replica = core.replicas[0]
(core.folder / "data").symlink_to(WORK / "mounted")
replica.data.mkdir()
sh("sync -f mounted")
if not CONTROL:
    sh("dd if=/dev/zero of=pool/filler bs=4k", check=False)
core.start()
a.start()
if not CONTROL:
    wait_for(lambda: "disk" in replica.page("health"), 20, "a failed sync")
time.sleep(5)
replica.stop()
sh("rm -f pool/filler")

replica.start()
saved = wait_for_segments(replica, ANY_CORE, a, 20).segments
wait_for(lambda: "disk" not in replica.page("health"), 20, "a good sync")
time.sleep(3)
# Each process has the volume mounted in a namespace of its own.
core.stop(), a.stop()
file = replica.data / "store.log"
cached = file.read_bytes()
sh("umount mounted && mount -o loop pool/image mounted")
on_disk = file.read_bytes()
sh("umount mounted")
if on_disk != cached:
    wrong = sum(one != other for one, other in zip(cached, on_disk)) + abs(len(cached) - len(on_disk))
    fault(f"{len(saved)} segments counted as saved, but {wrong} of the log's {len(cached)} bytes are not on the disk")
held(f"all {len(cached)} bytes of the log are on the disk")
