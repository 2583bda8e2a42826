"""TR-32: as in TR-3, east has lost its link to the core and peers with west. West has 20 more peers, and restarts its replica.

T8: west revokes a host, which goes on paying east. West dials one peer every 2 s, and offers nothing on the connection that
east has dialled. A comparison may mend that by chance, so there are two tries. Control: the replica is not restarted.
"""

import time

from harness import CONTROL, SPREAD, Network, cut, need, note, run, verdict, within


def main():
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    # West is not among the domain's first members, to which east has ways of its own.
    east, west = net.add("east", "7-ff00:0:10"), net.add("west", "7-ff00:0:900")
    uplink = net.link(house, "child", east)
    net.link(house, "child", west)
    peers = [net.add(f"peer{n}", f"7-ff00:0:1{n:02}") for n in range(20)]
    for peer in peers:
        net.link(house, "child", peer)
    for peer in (*peers[:3], east, *peers[3:]):
        net.link(west, "peer", peer)
    net.found(house)
    net.start()
    till, honest, *stolen = east.host("till").recv(), *(west.host(name) for name in ("honest", "first", "second"))
    # So that the gateways start with both paths, the one over the peering link included.
    honest.must_pay(till)
    time.sleep(3)
    for host in (honest, *stolen):
        host.gateway().must_pay(till)
    # By then west has dialled all its peers.
    time.sleep(45)

    cut(uplink)
    time.sleep(3)
    if not CONTROL:
        west.stop(1)
        west.start(1)
    need(within(30, lambda: west.page("/health").strip() == "ok"), "west is not healthy")
    time.sleep(7)
    longest = 0
    for host in stolen:
        host.must_pay(till)
        host.revoke()
        revoked_at = time.monotonic()
        while time.monotonic() < revoked_at + 30 and host.pays(till):
            longest = max(longest, time.monotonic() - revoked_at)
            time.sleep(0.5)
        note(f"{host.name} last heard: {host.said}")
        if longest > SPREAD:
            break
    honest.must_pay(till)
    verdict(
        longest > SPREAD,
        f"a revoked host's payments were acknowledged for {longest:.0f} s after the revocation (limit 5 s)",
        "the peer refused the revoked hosts in time, and took an honest one's payment",
    )


run(main)
