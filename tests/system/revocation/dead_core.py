"""Revocations between two members while the replica of a core is dead."""

import signal
import time

from harness.domains import SPREAD, Member
from harness.setting import CONTROL
from harness.verdict import judge, say

WATCHED = 20


def revoke_past(core: Member, bank: Member, shop: Member) -> None:
    flows = [
        (a.host(f"{a.name}-stolen").gateway(), b.host(f"{b.name}-till").recv()) for a, b in ((bank, shop), (shop, bank))
    ]
    honest = bank.host("honest").gateway()
    for sender, till in (*flows, (honest, flows[0][1])):
        sender.must_pay(till)
    time.sleep(3)

    if not CONTROL:
        core.signal(signal.SIGKILL, 1)
        time.sleep(3)
    for stolen, _ in flows:
        stolen.revoke()
    time.sleep(SPREAD)
    paid, end = [], time.monotonic() + WATCHED
    while time.monotonic() < end:
        paid += [stolen.name for stolen, till in flows if stolen.pays(till)]
        time.sleep(2)
    honest.must_pay(flows[0][1])
    say(f"the shop's /health: {shop.page('/health').strip()}")
    judge(
        paid,
        f"{SPREAD} to {SPREAD + WATCHED} s after the revocations, {len(paid)} payments of {sorted(set(paid))} were acknowledged",
        "both revoked hosts were refused, and an honest one paid",
    )
