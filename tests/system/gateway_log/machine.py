"""A gateway whose whole disk can go back to a snapshot. In a control, the disk is only mounted again."""

import shutil

from harness.commands import run
from harness.disks import Volume
from harness.gateways import Gateway
from harness.setting import CONTROL, WORK


class Machine:
    """A gateway with a disk of its own."""

    def __init__(self, member, application=None):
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
