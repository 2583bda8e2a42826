"""A host that has read its folder in the middle of a copy takes up the new topology afterwards.

The bank adds link 2 and later drains link 1. The copy of the host's folder stalls for 3 s inside tessa.json, after
topology.json. Control: the copy does not stall.
"""

import shutil
import time

from harness.library import Flow
from harness.machines import Network
from harness.setting import CONTROL, WORK
from harness.timing import within
from harness.verdict import judge_faults


def test_host_takes_up_a_topology_after_half_a_copy() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    first = net.link(house, bank)
    net.enrol().start()
    payer, payee = bank.host(), house.host()
    payer.first_payment(payee)
    flow = Flow(payer, payee, rate=10)

    net.link(house, bank)
    house.apply(), bank.apply(), payee.grant()
    staged = WORK / "staged"
    payer.grant(out=staged)
    settings = (staged / "tessa.json").read_text()
    if not CONTROL:
        (payer.dir / "tessa.json").write_text(settings[:20])
    shutil.copy(staged / "topology.json", payer.dir)
    time.sleep(3)
    (payer.dir / "tessa.json").write_text(settings)
    time.sleep(5)

    bank.settings = {"drained": [first]}
    bank.apply()
    time.sleep(5)
    flow.stop()
    paid = within(20, lambda: payer.pays(payee))
    payer.stop()
    payer.start().first_payment(payee)
    judge_faults(
        not paid
        and "30 s after its folder was whole again, the host still knew nothing of link 2 and could "
        "pay nobody once link 1 was drained; restarted from the same folder, it pays",
        "the host used the new link",
    )
