"""A log is deleted, and copied back from a backup, on a file system that gives no birth times.

The gateway must refuse the copy, or else that file system from the first (PU-2).
NFS gave none on Linux 6.1. Here it is ext4 with inodes of 128 bytes. The copy may or may not get the old inode numbers,
so there are 12 tries, after different numbers of restarts. Each backup is of a stopped gateway, as the manual asks.
Control: the inodes have 256 bytes, and so a birth time.
"""

from harness.applications import Application
from harness.commands import run
from harness.disks import Disk
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import Unsure, held, judge, need

TRIES = 12


def test_restore_is_noticed_without_birth_times() -> None:
    start_network()
    bob, false = Gateway("bob", Application()), 0
    for number in range(TRIES):
        image, disk, backup = Disk(70).path / "image", WORK / f"mounted-{number}", WORK / f"backup-{number}"
        disk.mkdir()
        run("mkfs.ext4", "-q", "-I", 256 if CONTROL else 128, image, "64m")
        run("mount", "-o", "loop", image, disk)
        alice, key = Gateway("alice", state=disk / "log", start=False), f"payment-{number}"
        try:
            alice.start()
        except Unsure:
            need(not CONTROL and "no birth times" in alice.log.read_text(), "it did not start, for another reason")
            held("the gateway refuses the file system")
        for _ in range(number % 4):
            alice.warm(bob)
            alice.stop()
            alice.start()
        alice.stop()
        run("cp", "-a", disk / "log", backup)
        alice.start()
        alice.pay(bob, key, timeout=20)
        alice.stop()
        run("rm", "-r", disk / "log")
        run("cp", "-a", backup, disk / "log")
        try:
            alice.start()
            false += alice.void(key) == "not_sent"
        except Unsure:
            need("--new-id" in alice.log.read_text(), "the gateway did not start, for another reason")
        alice.stop()
        run("umount", disk)
    judge(false, f"after {false} of {TRIES} restores it started, and called a booked payment not_sent")
