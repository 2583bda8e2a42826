"""TR-18: a replica that restarts can go many seconds without its neighbours' trust news, and says ok.

Breaks T7 and T9 (5 s), and O9 (a replica's data is filled again by its neighbours).
Trigger: the bank's router restarts, and a moment later its replica, with an empty disk. It is a
race, so there are several tries. Control: the house's replica restarts then too, and so dials anew.
Likely cause: trust material is offered only by the end that dials, when its connection opens, and
the house takes its connection to the old process for open.
"""

import shutil
import signal
import time

from harness import CONTROL, Network, main, say, verdict, wait, within


def script():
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
            verdict(f"the replica said ok, and lacked the ban for {6 + (more or 40):.0f} s", "")
    verdict([], "the replica had the ban within 6 s of each of 12 restarts")


main(script)
