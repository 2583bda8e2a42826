"""A try that is stored by name is not paid to the BIC's former owner.

A payment by address, with a deadline of 3 s, finds bob's gateway down. Its client asks for a new try by name, for a day. The BIC then
moves to carol, and 8 s later bob's gateway returns. Control: the new try is asked for only once the first has ended.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need, say
from names.named import NAME, publish
from names.stored import submit


def test_later_try_by_name_follows_the_name() -> None:
    start_network()
    former, new = Application(), Application()
    alice, bob, carol = Gateway("alice"), Gateway("bob", former, start=False), Gateway("carol", new)
    publish([bob], alice)
    tessa(f"name publish {NAME.address} {carol.address} --ahead --net carol")
    for to, seconds in (bob, 3), (NAME, 86400):
        reply = submit(alice, to, "k", time.time() + seconds)
        time.sleep(6 if CONTROL else 0)
    need(reply.body.get("stored"), f"it was not stored: {reply}")
    time.sleep(5)
    tessa(f"name give BANKDEFF {MEMBERS['carol']} --move --net core1")
    time.sleep(8)
    bob.start()
    say(alice.ask("GET", "/v1/messages/k?wait=20"))
    judge(former.has("k"), "the former owner was paid 8 s after the move", "the former owner got nothing")
