"""What a second CA approves off line counts only if no other CA has enrolled that member.

A stranger's request names the bank, and the stranger then runs on the bank's link. A shop that is really new is
approved in the same way. Control: the stranger's request is approved on line.
"""

import shutil
import time

from certificates.two_cas import pays
from harness.commands import pki, tell
from harness.domains import Network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import held, judge, need


def test_offline_approval_counts_only_for_a_new_member() -> None:
    net = Network()
    house, second = net.add("house", "7-ff00:0:1", core=True), net.add("second", "7-ff00:0:2", core=True)
    bank = net.add("bank", "7-ff00:0:10")
    trc = net.found(house, second)
    shop = net.add("shop", "7-ff00:0:11")
    for kind, other in ("core", second), ("child", bank), ("child", shop):
        net.link(house, kind, other)
    net.members.remove(shop)
    net.start()
    need(comes_true(30, lambda: bank.reaches(second)), "no paths")
    till = house.host("till").recv()

    def enrol(folder: str, isd_as: str, offline: bool) -> bool:
        pki(f"trc publish {trc} --net {folder}")
        pki(f"keys --net {folder}")
        pki(f"request {isd_as} --net {folder} --out new.csr")
        for _ in range(2):
            if tell("approve new.csr --net second --out new.pem", check=False, offline=offline).returncode:
                return False
        tell(f"accept new.pem --net {folder}")
        second.reload()
        return True

    need(enrol("shop", shop.isd_as, True), "the shop is refused")
    shop.describe()
    shop.export()
    shop.start()
    need(comes_true(45, lambda: pays("shop-1", till)), "the shop cannot pay")

    bank.stop()
    for folder in "bank", "bank-1", "bank-router":
        shutil.rmtree(folder)
    # Certificates are dated in whole seconds.
    time.sleep(1.5)
    if not enrol("bank", bank.isd_as, not CONTROL):
        held("the stranger is refused")
    bank.describe()
    bank.export()
    bank.start()
    paid = comes_true(12, lambda: pays("bank-1", till))
    need(paid or "register is out of date" in second.page("/health"), "the second CA raises no alarm")
    judge(paid, "the stranger pays as the bank", "it gets no certificate")
