"""The bank is banned, and a rollover leaves it without a certificate. It revokes a host. Then the ban is lifted by a root
that is kept off line, whose file reaches the replica 5 s later, by export and reload.

T8: the revocation is final. But grants are held back only for 3 s from the lift's signing, so the new chain again
outruns the revocation. That is a race, so it can hold by chance. Control: the root reaches the replicas.
"""

import time

from harness import CONTROL, Network, replace_root, run, tell, verdict

from rig.timing import Later


def main() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    trc = net.found(house)
    net.start()
    till, stolen, honest = shop.host("till").recv(), bank.host("stolen").gateway(), bank.host("honest").gateway()
    stolen.must_pay(till)

    tell(f"ban {bank.isd_as} --net house")
    replace_root(house, [house], trc, grace="0s")
    time.sleep(6)
    tell("host revoke stolen.pub --net bank")
    time.sleep(6)
    paid = []

    def keep_paying() -> None:
        while True:
            if stolen.pay(till, 1) == "acknowledged":
                paid.append(time.monotonic())
            time.sleep(0.02)

    for _ in range(4):
        Later(keep_paying)
    tell(f"ban {bank.isd_as} --lift --net house", offline=not CONTROL, check=False)
    time.sleep(5)
    house.reload()
    honest.must_pay(till)
    time.sleep(8)
    verdict(
        paid,
        f"{len(paid)} payments of the revoked host were acknowledged, over {max(paid, default=0) - min(paid, default=0):.2f} s",
        "the revoked host was refused, and an honest one paid",
    )


run(main)
