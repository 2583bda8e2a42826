"""TR-19: the root is replaced. Later the bank's replica is down, and a host starts that is to pay another in the bank.

M15, L10: a host opens with no replica up, and a path inside the member needs none. A host saves the new TRC in its
folder but not its member's new chain, so at its next start it trusts no chain of its own member. Control: no rollover.
"""

import time

from harness import CONTROL, SPREAD, Network, replace_root, run, verdict


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    trc = net.found(house)
    net.start()
    till, teller = bank.host("till").recv(), bank.host("teller").gateway()
    teller.must_pay(till)
    if not CONTROL:
        replace_root(house, [house], trc, grace="0s")
    time.sleep(SPREAD + 2)
    teller.must_pay(till)

    bank.stop(1)
    teller.must_pay(till)
    teller.stop()
    pays = teller.pays(till, 6)
    said = teller.said
    bank.start(1)
    teller.must_pay(till)
    verdict(not pays, f"with the replica down, the host could not pay after its restart: {said}", "it paid")


run(main)
