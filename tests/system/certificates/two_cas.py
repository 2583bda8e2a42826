"""A domain with two CAs, of which only the house has enrolled the bank."""

import shutil
import time
from pathlib import Path

from harness.commands import pki, tessa
from harness.domains import Host, Member, Network, replace_root
from harness.timing import comes_true
from harness.verdict import need


def house_second_and_bank() -> tuple[Member, Member, Member, str]:
    net = Network()
    house, second = net.add("house", "7-ff00:0:1", core=True), net.add("second", "7-ff00:0:2", core=True)
    bank = net.add("bank", "7-ff00:0:10")
    net.link(house, "core", second)
    net.link(house, "child", bank)
    trc = net.found(house, second)
    net.start()
    need(comes_true(30, lambda: bank.reaches(second)), "no paths")
    return house, second, bank, trc


def pays(folder: str, till: Host) -> bool:
    Path("payment").write_text("pay")
    return tessa(f"send {till.address} payment --net {folder} --timeout 2", check=False).returncode == 0


def end_first_key(house: Member, second: Member, bank: Member, trc: str) -> Host:
    """Retires the bank's first key, which the folder `scrapped` keeps. Returns a till that it can no longer pay."""
    till = house.host("till").recv()
    shutil.copytree("bank-1", "scrapped", ignore=shutil.ignore_patterns("data"))
    need(comes_true(30, lambda: pays("scrapped", till)), "the first key cannot pay")
    bank.reload("--next")
    # Certificates are dated in whole seconds.
    time.sleep(1.5)
    pki(f"retire {bank.isd_as} --net house")
    house.reload()

    def has_moved() -> bool:
        pki("pull --net bank", check=False)
        bank.reload()
        return "cp-as" not in pki("digests --net bank-1").stdout

    need(comes_true(30, has_moved), "the next key has no certificate")
    # A new root ends the retired key's certificate, as three days would.
    replace_root(house, [house, second], trc, "0s")
    time.sleep(12)
    need(comes_true(30, lambda: pays("bank-1", till)) and not pays("scrapped", till), "the retired key has not ended")
    return till
