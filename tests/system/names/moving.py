"""A BIC moves while links are cut. They then return. That is done up to three times."""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.domains import cut
from harness.firewall import heal
from harness.gateways import MEMBERS, Gateway
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import need
from names.named import NAME, publish

OUTAGE_S = 6


def check(*links, first=None):
    """`first` is a further fault, which comes once the payer has paths to both owners."""
    applications = {it: Application() for it in ("bob", "carol")}
    alice, receivers = Gateway("alice"), {member: Gateway(member, it) for member, it in applications.items()}
    publish([receivers["bob"]], alice)
    tessa(f"name publish {NAME.address} {receivers['carol'].address} --ahead --net carol")
    if first:
        alice.warm(NAME)
        alice.warm(receivers["carol"])
        first()
    for turn, (former, new) in enumerate([("bob", "carol"), ("carol", "bob"), ("bob", "carol")]):
        alice.pay(NAME, f"before-{turn}")
        applications[former].deliveries.clear()
        for link in () if CONTROL else links:
            cut(link)
        tessa(f"name give BANKDEFF {MEMBERS[new]} --move --net core1")
        time.sleep(OUTAGE_S)
        heal()
        returned, posts = time.time(), []
        for number in range(60):
            posts.append(Later(alice.post, NAME, f"after-{turn}-{number}"))
            time.sleep(0.05)
        need([it for it in posts if it.result().status == 200], "nothing was paid")
        if wrong := applications[former].deliveries:
            return True, f"the former owner got {len(wrong)} payments, for {wrong[-1].at - returned:.1f} s"
    return False, "no former owner got a payment"
