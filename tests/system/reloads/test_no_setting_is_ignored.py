"""A reload takes up `metrics` and `data_dir`, or raises an alarm.

Control: the processes are restarted.
"""

import time

from harness.machines import start_house_and_bank
from harness.pages import get
from harness.setting import CONTROL, WORK
from harness.verdict import judge_faults


def test_no_setting_is_ignored() -> None:
    house, bank = start_house_and_bank()
    bank.host().first_payment(house.host())
    old_pages, data = {it: it.pages for it in bank.nodes}, WORK / "new-disk"
    for node in bank.nodes:
        node.pages = f"{node.ip}:9200"
    nodes = {it.name: {"metrics": it.pages} for it in bank.nodes}
    nodes["control-1"]["data_dir"] = str(data)
    bank.settings = {"nodes": nodes}
    bank.apply()
    if CONTROL:
        for node in bank.nodes:
            node.restart()
    time.sleep(5)
    faults = [
        f"{it.name} still serves its pages at the old address, and says ok"
        for it in bank.nodes
        if get(old_pages[it], "health") == "ok"
    ]
    replica = bank.replicas[0]
    if not data.exists() and "ok" in (replica.health(), get(old_pages[replica], "health")):
        faults.append("control-1 still writes to the old data_dir, with no alarm")
    judge_faults(faults, "the settings were taken up, or refused with an alarm")
