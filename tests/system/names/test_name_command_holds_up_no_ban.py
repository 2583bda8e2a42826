"""One of the house's three replicas hangs. A script gives BICs one after the other, and meanwhile the operator bans a member.

Each `name give` keeps the folder for 8 s, waiting for the replica that no majority needs, so the ban waits too. Control: none hangs.
"""

import time

from harness.commands import tell
from harness.domains import Network
from harness.process import Process
from harness.setting import CONTROL, TESSA
from harness.timing import within
from harness.verdict import judge, need


def test_name_command_holds_up_no_ban() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True, replicas=3), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    need(within(30, lambda: bank.reaches(house)), "no paths")
    if not CONTROL:
        house.signal("STOP", 3)
    time.sleep(3)
    Process().launch(
        "sh",
        "-c",
        f"for n in $(seq 100 250); do {TESSA} name give BANKDEFF$n {house.isd_as} --net house; done 2>&1",
    )
    time.sleep(0.3)
    began = time.monotonic()
    done = tell(f"ban {bank.isd_as} --net house", check=False)
    took = time.monotonic() - began
    judge(
        done.returncode != 0 or took > 5,
        f"the ban exited {done.returncode} after {took:.0f} s",
        f"the ban took {took:.1f} s",
    )
