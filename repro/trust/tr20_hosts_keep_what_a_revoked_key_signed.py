"""TR-20: a copy of a replica's folder revokes an honest host. The runbook follows, with the keys revoked first.

O11, T8: the old keys are then useless, and hosts need nothing. But the member's running hosts have saved that
revocation, and one in a folder counts whichever key signed it. So the honest host stays shut out inside its member, after
a new grant and restarts too, though no replica holds the revocation any more. Control: the copy revokes nobody.
"""

import shutil
import time

from harness import CONTROL, SPREAD, Network, need, pki, run, tell, verdict, within


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    far, till, teller = house.host("far").recv(), bank.host("till").recv(), bank.host("teller")
    teller.must_pay(till)
    shutil.copytree("bank-1", "copy")
    # These are public keys. Without them, `host revoke` asks for --force, which 0.2 does not know.
    shutil.copytree("bank/crypto/granted", "copy/crypto/granted")
    if not CONTROL:
        tell("host revoke teller.pub --net copy")
        teller.must_not_pay(till)

    for line in pki("digests --net copy").stdout.splitlines():
        tell(f"revoke {bank.isd_as} {line.split()[0]} --net house")
    time.sleep(SPREAD)
    pki("keys --replace forwarding,internal --net bank")
    bank.export("--next")
    bank.stop()
    bank.start()
    need(within(30, lambda: bank.reaches(house)), "the bank has no paths")
    pki("pull --net bank")
    bank.reload()

    for host in (far, till):
        host.stop()
        host.grant()
        host.recv()
    teller.grant()
    teller.must_pay(far)
    verdict(
        not teller.pays(till, 15),
        f"after the runbook, new grants and restarts, the host pays another member but not its own: {teller.said}",
        "the honest host pays in its own member again",
    )


run(main)
