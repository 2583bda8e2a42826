"""TR-21: bank < house = other > shop, where house and other are cores. Other's replica is dead, and its router forwards.

T8: the bank and the shop each revoke a host. Each goes on paying the other member, whose replica runs and says ok.
Control: the replica stays up.
"""

import signal
import time

from harness import CONTROL, SPREAD, Network, note, run, verdict

WATCHED = 20


def main():
    net = Network()
    house, other = net.add("house", "7-ff00:0:1", core=True), net.add("other", "7-ff00:0:2", core=True)
    bank, shop = net.add("bank", "7-ff00:0:20"), net.add("shop", "7-ff00:0:30")
    net.link(house, "core", other)
    net.link(house, "child", bank)
    net.link(other, "child", shop)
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
        other.signal(signal.SIGKILL, 1)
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
