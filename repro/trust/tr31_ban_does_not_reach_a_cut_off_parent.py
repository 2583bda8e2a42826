"""TR-31: a member has two parents, east and west. East loses its link to the core, and the core bans a child of east.

T7: the member hears of the ban from west, and does not offer it to east, although their link and replicas are sound. East's
till goes on taking the banned member's payments until the next comparison, up to 25 s. So there are several tries.
Control: east's link to the core stays up.
"""

import time

from harness import CONTROL, SPREAD, Network, cut, need, note, run, tell, verdict, within


def main():
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    east, west, both = (net.add(name, f"7-ff00:0:{n}0") for n, name in enumerate(("east", "west", "both"), 1))
    banks = [net.add(f"bank{n}", f"7-ff00:0:10{n}") for n in range(3)]
    uplink = net.link(house, "child", east)
    for parent, child in ((house, west), (east, both), (west, both), *((east, bank) for bank in banks)):
        net.link(parent, "child", child)
    net.found(house)
    net.start()
    till, tellers = east.host("till").recv(), [bank.host(f"{bank.name}-teller").gateway() for bank in banks]
    for teller in tellers:
        teller.must_pay(till)
    time.sleep(3)

    if not CONTROL:
        cut(uplink)
    time.sleep(5)
    longest = 0
    for bank, teller in zip(banks, tellers, strict=True):
        teller.must_pay(till)
        tell(f"ban {bank.isd_as} --net house")
        banned_at = time.monotonic()
        need(within(SPREAD, lambda bank=bank: bank.isd_as in both.status()["banned"]), "the ban did not pass west")
        while time.monotonic() < banned_at + 30 and (teller.pays(till) or time.monotonic() < banned_at + 2):
            longest = max(longest, time.monotonic() - banned_at) if teller.said == "acknowledged" else longest
            time.sleep(0.5)
        note(f"{bank.name} last heard: {teller.said}")
        if longest > SPREAD:
            break
    verdict(
        longest > SPREAD,
        f"a banned member's payments were acknowledged for {longest:.0f} s after the ban (limit 5 s)",
        "each banned member was refused in time",
    )


run(main)
