"""A repeat with a later deadline and an address of the same member has a stored message offered there.

It was stored by name while bob's gateway was down. bob then removes the service, and starts its gateway.
Control: it is not removed.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge
from names.named import NAME, publish
from names.stored import store


def test_address_frees_a_stored_message_from_its_name() -> None:
    start_network()
    application, alice = Application(), Gateway("alice")
    old, new = Gateway("bob", application, start=False), Gateway("bob", application, state=WORK / "new")
    publish([old], alice)
    store(alice, NAME, "k", time.time() + 3600)
    if not CONTROL:
        tessa(f"name remove {NAME.address} --net bob")
    time.sleep(4)
    store(alice, new, "k", time.time() + 7200)
    alice.warm(new)
    reply = alice.ask("GET", "/v1/messages/k?wait=30")
    judge(reply.outcome != "acknowledged", f"a new key reaches that address, and the stored one gets {reply}")
