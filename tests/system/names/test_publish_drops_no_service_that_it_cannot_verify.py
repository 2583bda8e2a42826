"""The bank's folder is restored from before it published `payments` and moved to its next key. One of its three replicas hangs.

As `name publish` adds another service, the other two stall for 2 s. The command misses the next key's chain, takes the replicas'
list for none, and exits with 0: `payments` is gone from the network. Control: no stall.
"""

import threading
import time

from harness.commands import pki
from harness.domains import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge, need
from names.operating import back_up, give, name, restore, shown


def test_publish_drops_no_service_that_it_cannot_verify() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20", replicas=3)
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    need(within(30, lambda: bank.reaches(house)), "no paths")
    give("BANKDEFF", bank, house)
    bank.reload("--next")
    back_up(bank)
    name(f"publish payments@BANKDEFF {bank.isd_as},{bank.ip(21)}:31000/0 --net bank")
    # Certificates are dated in whole seconds.
    time.sleep(2)
    pki(f"retire {bank.isd_as} --net house")
    house.reload()
    time.sleep(5)
    need("payments@" in shown("house"), "the service is not published")

    def stall() -> None:
        time.sleep(0.5)
        bank.signal("STOP", 1, 2)
        time.sleep(2)
        bank.signal("CONT", 1, 2)

    restore(bank)
    bank.signal("STOP", 3)
    if not CONTROL:
        threading.Thread(target=stall).start()
    done = name(f"publish status@BANKDEFF {bank.isd_as},{bank.ip(22)}:31000/0 --net bank", check=False)
    bank.signal("CONT", 3)
    time.sleep(6)
    names = shown("house")
    need("BANKDEFF" in names, f"the house shows: {names}")
    judge(
        "payments@" not in names,
        f"it exited {done.returncode}, and the house now shows only: {names}; the bank's /health: {bank.page('/health')}",
        "payments@BANKDEFF is kept",
    )
