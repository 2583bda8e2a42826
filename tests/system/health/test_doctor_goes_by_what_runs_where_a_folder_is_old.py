"""`doctor` names no false cause in a folder that is older than the network. Controls: the folder is current."""

import time

from harness.clearing import house_and_bank
from harness.commands import pki, tessa
from harness.domains import SPREAD, Network, replace_root
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge, judge_faults
from restores.runbooks import copy


def test_host_that_was_granted_before_links_changed() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    drained, removed, _ = [net.link(house, "child", bank) for _ in range(3)]
    pages = {"router-A": bank.ip(1), "control-1": bank.ip(11)}
    bank.settings["nodes"] = {name: {"metrics": f"{ip}:9100"} for name, ip in pages.items()}
    net.found(house)
    net.start()
    wait("paths", lambda: bank.reaches(house))
    till, added = bank.host("till"), net.link(house, "child", bank)
    bank.settings["drained"] = [drained]
    for member in house, bank:
        del member.interfaces[str(removed)]
        member.describe()
        member.reload()
    if CONTROL:
        till.grant()
    time.sleep(SPREAD)
    said = tessa("doctor --net till", check=False).stdout
    faults = [
        ("silent neighbour" in said or "is drained" not in said) and f"it misses the drain: {said}",
        not CONTROL and (said.count("host grant") < 2 or f"interface {added}," not in said) and f"no cure: {said}",
    ]
    judge_faults(faults, "it names the drain, and asks for a grant")


def test_folder_from_before_a_new_root() -> None:
    house, _, trc = house_and_bank()
    copy("house", "backup")
    replace_root(house, [house], trc, grace="0s")
    time.sleep(5)
    if not CONTROL:
        copy("backup", "house")
    pki("catch-up --net house")
    pki("pull --net house")
    house.reload()
    said = tessa("doctor --net house", check=False).stdout
    judge("can still certify" in said, said, "it blames no key of the ended root")
