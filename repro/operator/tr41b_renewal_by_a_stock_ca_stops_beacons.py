"""TR-41b: once it has accepted a certificate that is not backdated, a member passes on no beacon from before that.

The bank renews as compatibility.md says, for the same key. Its old certificate is still good. Then the link to its
branch, which was down, is mended. Control: no renewal.
"""

import time

from harness import CONTROL, Network, main, verdict, wait, within
from stock_ca import renew


def script():
    net = Network()
    house, bank, branch = net.member("house"), net.member("bank"), net.member("branch")
    _, line = net.link(house, bank), net.link(bank, branch)
    net.cut(line)
    net.enrol().start(healthy=False)
    wait("a path from the bank", lambda: bank.paths(house))
    time.sleep(4)
    if not CONTROL:
        renew(bank, house)
    bank.apply()
    time.sleep(2)
    net.mend(line)
    took = within(25, lambda: branch.paths(house))
    verdict(
        not took and f"the branch has no path 25 s after the repair; doctor at the bank says {bank.doctor()[1]!r}",
        f"the branch had a path after {took or 0:.1f} s",
    )


main(script)
