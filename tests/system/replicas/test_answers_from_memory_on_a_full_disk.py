"""A replica outlives a full disk.

A replica keeps its store and its standard error on one disk (`2> replica.log`), which fills up. S5: it must go on
answering from memory, with an alarm. The control keeps standard error on another disk.
"""

import signal
import time

from harness.commands import shell
from harness.segments import ANY_CORE
from harness.setting import CONTROL, WORK
from harness.spaces import Network, wait_for_paths, wait_for_segments
from harness.timing import wait_for
from harness.verdict import fault, held, say


def test_answers_from_memory_on_a_full_disk() -> None:
    disk = WORK / "disk"
    shell(f"mkdir {disk} && mount -t tmpfs -o size=1m none {disk}")
    net = Network()
    core = net.member("K", core=True)
    a, b = net.member("A", replicas=1), net.member("B", replicas=1)
    net.link(core, a), net.link(core, b)
    replica = core.replicas[0]
    replica.data.parent.mkdir(parents=True)
    (disk / "data").mkdir()
    replica.data.symlink_to(disk / "data")
    if not CONTROL:
        replica.log = disk / "replica.log"
    net.start()
    wait_for_paths(a, b)
    wait_for_segments(replica, ANY_CORE, b)

    shell(f"cat /dev/zero > {disk}/filler", check=False)
    if not CONTROL:
        # Uses up the rest of the file's last block, as further log lines would.
        shell(f"yes '' >> {replica.log}", check=False)
    say("the disk is full; B adds links, so that there are segments to save")
    for _ in range(12):
        net.link(core, b)
    core.configure()
    for node in core.routers + core.replicas[1:]:
        node.process.send_signal(signal.SIGHUP)
    b.reload()
    replica.process.send_signal(signal.SIGHUP)
    wait_for_paths(a, b, 10)
    wait_for(
        lambda: replica.process.poll() is not None or "disk" in replica.page("health"), 20, "a failed write", gap=0.1
    )
    time.sleep(3)

    if (code := replica.process.poll()) is not None:
        fault(
            f"expected the replica to answer from memory with an alarm; it died with {signal.Signals(-code).name if code < 0 else code}"
        )
    answer = replica.ask_patiently(ANY_CORE, b)
    if not answer.segments:
        fault(f"expected an answer from memory; it gave {answer}")
    held(f"it runs, answers ({answer}) and says: {'; '.join(replica.page('health').splitlines())}")
