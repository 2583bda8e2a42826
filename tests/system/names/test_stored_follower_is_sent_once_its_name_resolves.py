"""A message with a deadline a day ahead and an `after` is POSTed while its service is not published. It must be either
not_sent at once, or stored. The service is then published, and its lead acknowledged. Control: it is published before."""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge
from names.named import NAME, publish
from names.stored import submit


def check():
    books = Application()
    bob, alice = Gateway("bob", books), Gateway("alice")
    alice.warm(bob)
    publish([bob], alice)
    if not CONTROL:
        tessa(f"name remove {NAME.address} --net bob")
    time.sleep(3)
    first = submit(alice, NAME, "second", time.time() + 86400, after="first")
    publish([bob], alice)
    alice.pay(NAME, "first")
    last = alice.ask("GET", "/v1/messages/second?wait=10")
    return first.status == 202 and not books.has(
        "second"
    ), f"the POST got {first}, stored: {first.body.get('stored')}; then {last}"


def test_stored_follower_is_sent_once_its_name_resolves() -> None:
    start_network()
    judge(*check())
