"""A repeat that gives an address frees a stored message, also if its name once listed that address."""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need
from names.ledgers import republish, wait_until_known
from names.named import NAME


def post(payer, to, key, seconds, **more):
    return payer.ask("POST", payer.target(to, deadline=time.time() + seconds, **more), {"Idempotency-Key": key})


def test_former_instance_given_by_address_gets_a_stored_message() -> None:
    """The name is given to an instance that is down. Control: the repeat gives an address that it never had."""
    start_network()
    alice = Gateway("alice")
    old, dead, fresh = (Gateway("bob", Application(), state=WORK / it, start=False) for it in "abc")
    tessa(f"name publish {NAME.address} {old.address} --ahead --net bob")
    tessa(f"name give BANKDEFF {MEMBERS['bob']} --net core1")
    wait_until_known(alice, [old])
    post(alice, NAME, "k", 3600, wait="0")
    republish(alice, [dead])
    time.sleep(5)
    given = fresh if CONTROL else old
    given.start()
    need(post(alice, given, "k", 7200, wait="0").body.get("stored"), "not stored")
    alice.warm(given)
    reply = alice.ask("GET", "/v1/messages/k?wait=20")
    judge(reply.outcome != "acknowledged", str(reply))
