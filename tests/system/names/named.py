"""A service of bob's, under a name."""

from types import SimpleNamespace

from harness.commands import tessa
from harness.gateways import MEMBERS
from harness.setting import TESSA
from harness.timing import wait_for
from harness.verdict import need

NAME = SimpleNamespace(address="payments@BANKDEFF")


def publish(instances, payer, root="core1", program=TESSA):
    """Returns once the gateway `payer` knows them."""
    tessa(f"name give BANKDEFF {MEMBERS['bob']} --net {root}", program=program)
    tessa(
        "name", "publish", NAME.address, *(it.address for it in instances), "--ahead", "--net", "bob", program=program
    )

    wait_until_known(instances, payer)


def wait_until_known(instances, gateway):
    def known():
        return [it["address"] for it in gateway.ask("GET", f"/v1/names/{NAME.address}").body.get("instances", [])]

    need(wait_for(lambda: known() == [it.address for it in instances], 20), "the name did not spread")
