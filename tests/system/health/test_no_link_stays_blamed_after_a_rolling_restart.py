"""After a carrier's rolling restart, a gateway that goes on paying does not report a sound link as losing messages.

Two banks each have a link to both routers of the house. Those restart one after the other, up to three times, and each
time six new gateways are paying. Control: no router restarts.
"""

import json
import time
from pathlib import Path

import pytest

from harness.applications import Application
from harness.machines import Member, Network
from harness.pages import Pages, fetch
from harness.process import Process
from harness.setting import CONTROL, TESSA
from harness.timing import Later, wait
from harness.verdict import fault, held


class Gateway(Process, Pages):
    def __init__(self, member: Member, *more: str) -> None:
        host = member.host(start=False)
        self.pages, self.address, self.is_paying = f"{host.ip}:8000", f"{member.ia},{host.ip}:31000/0", True
        options = ["--net", host.dir, "--listen", self.pages, "--bind", f"{host.ip}:31000", *more]
        self.launch(TESSA, "gateway", *options, stderr=Path(f"{host.dir}.log"))
        wait("a gateway", self.is_ok)

    def pays(self, to: "Gateway") -> bool:
        reply = fetch(self.pages, f"/v1/messages?to={to.address}", "pay 100" * 30, timeout=20)[1]
        return bool(json.loads(reply).get("outcome") == "acknowledged")

    def keep_paying(self, to: "Gateway") -> None:
        while self.is_paying:
            Later(self.pays, to)
            time.sleep(0.02)


@pytest.mark.long
def test_no_link_stays_blamed_after_a_rolling_restart() -> None:
    net = Network()
    house, alice, bob = (net.member(it, routers=2) for it in ("house", "alice", "bob"))
    for bank in alice, bob:
        for router in 0, 1:
            net.link(house, bank, (router, router))
    net.enrol().start()
    payee = Gateway(bob, "--deliver-to", f"http://127.0.0.1:{Application().port}/")
    for _ in range(3):
        payers = [Gateway(alice) for _ in range(6)]
        for payer in payers:
            wait("a first payment", lambda: payer.pays(payee))
            Later(payer.keep_paying, payee)
        time.sleep(6)
        for router in [] if CONTROL else house.routers:
            router.stop()
            time.sleep(0.05)
            router.start()
            wait("the router", router.is_ok)
        time.sleep(35)
        alarms = [it for it in map(Gateway.health, payers) if "messages get lost" in it]
        for payer in payers:
            wait("a payment after the restarts", lambda: payer.pays(payee))
        if alarms:
            fault(f"35 s later, {len(alarms)} of {len(payers)} gateways say: {alarms[0]}")
        for payer in payers:
            payer.is_paying = False
    held("no gateway blames a link")
