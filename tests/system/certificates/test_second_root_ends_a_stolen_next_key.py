"""A root that is not the bank's CA ends both keys of a stolen replica, although the next one has no certificate yet.

The CA is paused between the two revocations, in place of a link's delay. Control: it is not, and a second passes.
"""

import time
from pathlib import Path

from harness.commands import pki, tell, tessa
from harness.domains import SPREAD, Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge
from restores.runbooks import copy


def test_second_root_ends_a_stolen_next_key() -> None:
    net = Network()
    house, second = net.add("house", "7-ff00:0:1", core=True), net.add("second", "7-ff00:0:2", core=True)
    bank = net.add("bank", "7-ff00:0:10")
    net.link(house, "core", second)
    net.link(house, "child", bank)
    net.found(house, second)
    net.start()
    till = house.host("till").recv()
    Path("payment").write_text("pay")

    def pays(folder: str) -> bool:
        return not tessa(f"send {till.address} payment --net {folder} --timeout 3", check=False).returncode

    bank.reload("--next")
    wait("paths", lambda: bank.reaches(second))
    copy("bank-1", "stolen")
    wait("the thief's payment", lambda: pays("stolen"))
    keys = pki("digests --whole --net bank-1").stdout.split()[::2]
    if not CONTROL:
        house.signal("STOP", 1)
    for key in keys:
        tell(f"revoke {bank.isd_as} {key} --net second", check=False)
        time.sleep(CONTROL)
    house.signal("CONT", 1)
    time.sleep(SPREAD)
    pki("pull --net bank", check=False)
    bank.reload()
    wait("the bank's own payment", lambda: pays("bank"))
    judge(pays("stolen"), "the stolen folder's payment is acknowledged", "both keys have ended")
