"""TR-21: the house is the only core, and has four children. Its replica is dead, and its router forwards.

T8: the bank and the shop each revoke a host. Each goes on paying the other member, whose replica runs and says ok.
Control: the replica stays up.
"""

import signal
import time

from harness import CONTROL, SPREAD, Network, note, run, verdict

WATCHED = 20


def main():
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    names = ("first", "second", "bank", "shop")
    *_, bank, shop = members = [net.add(name, f"7-ff00:0:{n}0") for n, name in enumerate(names, 1)]
    for member in members:
        net.link(house, "child", member)
    net.found(house)
    net.start()
    flows = [
        (a.host(f"{a.name}-stolen").gateway(), b.host(f"{b.name}-till").recv()) for a, b in ((bank, shop), (shop, bank))
    ]
    honest = bank.host("honest").gateway()
    for sender, till in (*flows, (honest, flows[0][1])):
        sender.must_pay(till)
    time.sleep(3)

    if not CONTROL:
        house.signal(signal.SIGKILL, 1)
        time.sleep(3)
    for stolen, _ in flows:
        stolen.revoke()
    time.sleep(SPREAD)
    paid, end = [], time.monotonic() + WATCHED
    while time.monotonic() < end:
        paid += [stolen.name for stolen, till in flows if stolen.pays(till)]
        time.sleep(2)
    honest.must_pay(flows[0][1])
    note(f"the shop's /health: {shop.page('/health').strip()}")
    verdict(
        paid,
        f"{SPREAD} to {SPREAD + WATCHED} s after the revocations, {len(paid)} payments of {sorted(set(paid))} were acknowledged",
        "both revoked hosts were refused, and an honest one paid",
    )


run(main)
