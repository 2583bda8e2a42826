"""A way that the policy allows is found although no member keeps it.

The only ways that the bank's policy allows are among none of the segments that members keep. Seven links join each two
members of a line, so the bank and the shop each have 49 ways up, and keep 32. The policy allows only the slowest.
`tessa paths`, `tessa send` and a gateway must get through, also past the segments' life, a cut and restarts. So must
ways that turn below the cores. Control: the policy allows the fastest links.
"""

import json
import time

import pytest

from harness.pages import fetch
from harness.process import Program
from harness.setting import CONTROL, PORTS, write
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally
from harness.verdict import judge, say

LIFE_S = 30


@pytest.mark.long
def test_allowed_way_that_no_member_keeps_is_found() -> None:
    net = Network()
    house, other = (net.member(name, core=True, segment_lifetime_s=LIFE_S) for name in ("house", "other"))
    hub, carrier, bank, sister, far, shop = (
        net.member(it) for it in ("hub", "carrier", "bank", "sister", "far", "shop")
    )
    pairs = ((carrier, bank), (hub, carrier), (other, far), (far, shop))
    to_bank, to_carrier, to_far, to_shop = (
        [net.link(upper, lower, latency_ms=1 + 10 * n) for n in range(7)][:: 1 if CONTROL else -1]
        for upper, lower in pairs
    )
    for upper, lower in ((house, other), (house, hub), (hub, sister)):
        net.link(upper, lower)
    peering = net.link(hub, far, "peer")
    net.start()
    wait_for_paths(bank, shop)
    till, teller = shop.receive(), sister.receive()
    time.sleep(5)

    def only(name, at_carrier, at_far):
        acl = []
        for member, links in ((carrier, at_carrier), (far, at_far)):
            acl += [f"+ {member.isd_as}#{link.number}" for link in links] + [f"- {member.isd_as}"]
        return write(f"{name}.yaml", json.dumps({"acl": [*acl, "+"]}))

    policy = only("cores", [to_bank[0], *to_carrier[:2]], [to_far[1], to_shop[0]])
    listed = bank.paths(shop, f"--policy {policy}")
    say(f"tessa paths, in {listed.seconds:.2f} s: {listed}")
    began = time.monotonic()
    seen = [bank.send(till, f"--policy {policy} --timeout 2")]
    say(f"tessa send, in {time.monotonic() - began:.2f} s: {seen[0]}")
    for link in to_carrier[:4]:
        below = only("below", [to_bank[0], link], [peering, to_shop[0]])
        seen += [bank.send(to, f"--policy {below} --timeout 2") for to in (teller, till)]
    signed = sum(it.metric('tessa_way_requests_total{outcome="passed"}') for it in sister.replicas)
    say(f"below the cores: {tally(seen[1:])}; the sister signed {signed:.0f} ways")

    listen = f"127.0.0.1:{next(PORTS)}"
    Program("gateway", "--net", bank.folder, "--listen", listen, "--policy", policy).first_line()

    def pay():
        reply = json.loads(fetch(listen, f"/v1/messages?to={till}&timeout=2", "pay 100 EUR", 12)[1])
        return reply["reason"] or reply["outcome"]

    seen += sample(pay, 2, 0.2)
    to_carrier[1].cut()
    for place in range(3):
        for member in net.members:
            member.replicas[place].stop()
        seen += sample(pay, LIFE_S / 6 + 1, 0.2)
        for member in net.members:
            member.replicas[place].start()
        seen += sample(pay, LIFE_S / 6 + 1, 0.2)
    say(tally(seen))
    failed = [it for it in seen if it != "acknowledged"] + ([] if listed.paths else [listed.error])
    judge(failed, f"an allowed way was not taken: {tally(failed)}", "every payment took an allowed way")
