"""A replica that restarts with an empty disk is told of a ban in time (T7, T9, O9).

The bank's router restarts, and a moment later its replica. It is a race, so there are several tries. Control: the
house's replica restarts then too, and so dials anew.
"""

import shutil
import signal
import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait, within
from harness.verdict import judge_faults, say


def test_restarted_replica_is_told_of_a_ban() -> None:
    net = Network()
    house, bank, rogue = (net.member(name) for name in ("house", "bank", "rogue"))
    net.link(house, bank)
    net.link(house, rogue)
    net.enrol().start()
    time.sleep(2)
    house.pki("ban", rogue.ia)
    house.replicas[0].export()
    replica = bank.replicas[0]

    def knows():
        return rogue.ia in replica.status().get("banned", [])

    for gap in [0.4, 0.1, 0.2, 0.05] * 3:
        wait("the ban to reach the bank", knows)
        time.sleep(1)
        bank.routers[0].restart()
        time.sleep(gap)
        replica.stop(signal.SIGKILL)
        shutil.rmtree(replica.dir / "data")
        replica.start()
        wait("the replica", replica.is_ok)
        if CONTROL:
            house.replicas[0].restart()
        if not within(6, knows) and replica.is_ok():
            more = within(40, knows)
            say(replica.status()["neighbours"])
            judge_faults(f"the replica said ok, and lacked the ban for {6 + (more or 40):.0f} s", "")
    judge_faults([], "the replica had the ban within 6 s of each of 12 restarts")
