"""TR-38: the bank is banned, and a rollover leaves it without a certificate. It revokes a host. 6 s later the ban is lifted.

T8: the revocation is final, so no payment of that host may be taken. But the new chain spreads from the CA at once, and
the revocation, which only the bank holds, follows later. Control: the certificate does not end.
"""

import threading
import time

from harness import CONTROL, Network, note, replace_root, run, tell, verdict, within


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:10")
    net.link(house, "child", bank)
    trc = net.found(house)
    net.start()
    till, stolen, honest = house.host("till").recv(), bank.host("stolen").gateway(), bank.host("honest").gateway()
    stolen.must_pay(till)

    tell(f"ban {bank.isd_as} --net house")
    replace_root(house, [house], trc, grace="2h" if CONTROL else "0s")
    time.sleep(6)
    tell("host revoke stolen.pub --net bank")
    time.sleep(6)

    paid, lifted = [], time.monotonic()

    def keep_paying():
        while True:
            if stolen.pay(till, 1) == "acknowledged":
                paid.append(time.monotonic() - lifted)
            time.sleep(0.02)

    threading.Thread(target=keep_paying, daemon=True).start()
    tell(f"ban {bank.isd_as} --lift --net house")
    within(10, lambda: house.status().get("revoked_keys"))
    note(f"the house holds the revocation {time.monotonic() - lifted:.2f} s after the lift")
    honest.must_pay(till)
    time.sleep(3)
    verdict(
        paid,
        f"{len(paid)} payments of the revoked host were acknowledged, until {max(paid, default=0):.2f} s after the lift",
        "the revoked host was refused, and an honest one paid",
    )


run(main)
