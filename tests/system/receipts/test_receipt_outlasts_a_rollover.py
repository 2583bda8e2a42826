"""Two hosts with keys of their own sign receipts before and after their domain's root is replaced.

With every process stopped, a third party verifies both by the TRCs alone. One changed byte fails.
Control: the root stays, or is replaced by an ordinary update in place of a reset.
"""

import json
import random
import time

from certificates.resetting import reset_trust
from harness.applications import Application
from harness.clearing import house_bank_and_shop
from harness.commands import pki
from harness.domains import SPREAD, Network, replace_root
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults
from receipts.proofs import lacks, proof


def outlast(change: str) -> None:
    house, bank, shop, trc = house_bank_and_shop()
    till = shop.host("till").gateway(f"--deliver-to http://127.0.0.1:{Application().port}/")
    teller = bank.host("teller").gateway()
    teller.must_pay(till)
    key = json.loads(fetch((teller.ip, 8000), f"/v1/messages?to={till.address}&timeout=20", "pay", 30)[1])["key"]

    def ask():
        return fetch((teller.ip, 8000), f"/v1/receipts/{key}?timeout=40", timeout=50)

    before, trcs = ask(), f"--trc {trc}"
    time.sleep(3)
    if change == "reset":
        net = Network()
        net.members = [house, bank, shop]
        reset_trust(net, house, trc)
        trcs += " --trc ISD7-S2.trc" if CONTROL else " --trc ISD7-B2.trc"
        wait("new certificates", lambda: all(it.status()["certificate_trusted"] for it in net.members))
        for host in till, teller:
            pki(f"pull --net {host.member.name}")
            host.grant()
    elif not CONTROL:
        replace_root(house, [house], trc, grace="0s")
        wait("the new TRC", lambda: bank.has_trc("ISD7-B1-S2") and shop.has_trc("ISD7-B1-S2"))
        trcs += " --trc ISD7-S2.trc"
    time.sleep(SPREAD)
    after = ask()
    for it in till, teller, house, bank, shop:
        it.stop()

    fields = {"payer": bank.isd_as, "payee": shop.isd_as, "key": key}
    faults = [lacks("before", before, trcs, **fields), lacks("after", after, trcs, **fields)]
    signer = proof(before[1], trcs).get("payee_signature", {}).get("host_key")
    faults += [signer != till.digest and f"the payee's host has the key {till.digest}, not {signer}"]
    faults += [not CONTROL and "exit" not in proof(after[1], f"--trc {trc}") and "the old root vouches for the later"]
    for at in random.sample(range(len(before[1])), 50):
        changed = bytearray(before[1].encode())
        changed[at] ^= 1 << random.randrange(8)
        faults += [proof(bytes(changed), trcs).get("exit") != 1 and f"it is not refused as {changed!r}"]
    judge_faults(faults, "both verify, and none of 50 with a changed byte")


def test_receipt_outlasts_a_rollover() -> None:
    outlast("rollover")


def test_receipt_outlasts_a_trust_reset() -> None:
    outlast("reset")
