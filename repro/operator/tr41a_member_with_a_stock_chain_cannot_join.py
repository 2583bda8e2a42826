"""TR-41a: a member whose certificate is not backdated gets no path until the cores refresh their beacons, hours later.

It joins a running network with a chain as a stock CA issues it. Control: the chain is our CA's.
"""

import time

from harness import CONTROL, Network, main, verdict, wait, within
from stock_ca import renew


def script():
    net = Network()
    house, bank, branch = net.member("house"), net.member("bank"), net.member("branch")
    net.link(house, bank), net.link(bank, branch)
    net.enrol()
    if not CONTROL:
        house.pki("unenrol", branch.ia)
        # The running CA must not pass on the backdated chain that it has issued.
        for issued in (house.dir / "crypto/ca/issued").glob("*_3*"):
            issued.unlink()
    for node in house.nodes + bank.nodes:
        node.export()
        node.start()
    wait("a path from the bank", lambda: bank.paths(house))
    time.sleep(4)
    if not CONTROL:
        renew(branch, house)
    for node in branch.nodes:
        node.export()
        node.start()
    took = within(25, lambda: branch.paths(house))
    verdict(
        not took and f"no path after 25 s; /health says {branch.replicas[0].health()!r}, doctor {branch.doctor()[1]!r}",
        f"the new member had a path after {took or 0:.1f} s",
    )


main(script)
