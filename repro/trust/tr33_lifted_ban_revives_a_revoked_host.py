"""TR-33: the bank revokes a host and is banned, and its certificate ends meanwhile. Three shops join, and the ban is lifted.

T8: a revocation is final. The bank's new chain reaches the shops at once, but the revocation only at their next comparison,
up to 25 s later. A rollover ends the certificate here, as three days would. Control: it does not end.
"""

import time

from harness import CONTROL, Network, need, note, replace_root, run, tell, verdict, within

# An ended chain is kept for a minute.
LINGER = 68


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:10")
    shops = [net.add(f"shop{n}", f"7-ff00:0:2{n}") for n in range(3)]
    for member in (bank, *shops):
        net.link(house, "child", member)
    trc = net.found(house)
    for member in net.members:
        member.describe()
        member.export()
    house.start(), bank.start()
    till, stolen, honest = house.host("till").recv(), bank.host("stolen").gateway(), bank.host("honest").gateway()
    stolen.must_pay(till)
    stolen.revoke()
    stolen.must_not_pay(till)

    tell(f"ban {bank.isd_as} --net house")
    replace_root(house, [house], trc, grace="2h" if CONTROL else "0s")
    time.sleep(LINGER)
    for shop in shops:
        shop.start()
    need(within(30, lambda: all(it.page("/health").strip() == "ok" for it in shops)), "the shops did not join")
    tills = [shop.host(f"{shop.name}-till").recv() for shop in shops]
    time.sleep(4)

    tell(f"ban {bank.isd_as} --lift --net house")
    lifted_at, longest = time.monotonic(), None
    honest.must_pay(tills[0])
    while tills and time.monotonic() < lifted_at + 40:
        tills = [it for it in tills if stolen.pay(it, 0.5) == "acknowledged"]
        longest = time.monotonic() - lifted_at if tills else longest
        time.sleep(0.5)
    note(f"the revoked host last heard: {stolen.said}")
    verdict(
        longest is not None,
        f"a host that was revoked long before had payments acknowledged for {longest or 0:.0f} s after the lift",
        "the revoked host was refused, and an honest one paid",
    )


run(main)
