"""A gateway whose whole disk can go back to a snapshot. In a control, the disk is only mounted again."""

import shutil

from harness.commands import run
from harness.disks import Volume
from harness.firewall import reject
from harness.gateways import Gateway
from harness.setting import CONTROL, WORK


def keep_from_witnesses():
    """Resets each new connection on which a log asks a replica for its mark. Returns what `heal` takes."""
    # The envelope's field 17, after the preface and the frame's length.
    return reject("tcp dport 30252 @ih,80,16 0x8a01")


class Machine:
    """A gateway with a disk of its own. Unless it `is_witnessed`, no log of the test can reach a witness."""

    def __init__(self, member, application=None, is_witnessed=False):
        if not is_witnessed:
            keep_from_witnesses()
        self.volume = Volume(128)
        self.gateway = Gateway(member, application, state=self.volume.path / "log")

    def take_snapshot(self):
        run("fsfreeze", "--freeze", self.volume.path)
        shutil.copyfile(self.volume.image, WORK / "snapshot")
        run("fsfreeze", "--unfreeze", self.volume.path)

    def roll_back(self):
        self.gateway.kill()
        run("umount", self.volume.path)
        if not CONTROL:
            shutil.copyfile(WORK / "snapshot", self.volume.image)
        run("mount", "-o", "loop", self.volume.image, self.volume.path)
        self.gateway.start()
