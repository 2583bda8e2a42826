"""Stored messages that wait for their name hold up none that go to the same instance by address.

Three are stored by name. Two of three cores are cut off, so the name lapses. Then one is stored by address, for 70 s.
Control: none is stored by name.
"""

import asyncio
import time

from harness.applications import Application
from harness.domains import Network, cut
from harness.gateways import MEMBERS, Gateway
from harness.payer import Payer, numbered
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge, need
from names.named import NAME, publish


def test_waiting_name_holds_up_no_message_by_address() -> None:
    net = Network()
    cores = [net.add(f"core{n}", f"1-ff00:0:{n}", core=True) for n in (1, 2, 3)]
    links = [net.link(cores[0], "core", it) for it in cores[1:]]
    for name in "alice", "bob":
        net.link(cores[0], "child", net.add(name, MEMBERS[name]))
    net.found(*cores)
    net.start()
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    alice.warm(bob)
    publish([bob], alice)
    alice.warm(NAME)
    bob.stop()
    for key in () if CONTROL else numbered(3):
        stored = asyncio.run(Payer(alice, NAME).post(key, deadline=time.time() + 3600, wait="0"))
        need(stored[0] == 202, "it was not stored")
    for link in links:
        cut(link)
    wait("the name's lapse", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 507)
    bob.start()
    alice.warm(bob)
    alice.post(bob, "key", deadline=time.time() + 70)
    reply = alice.ask("GET", "/v1/messages/key?wait=20")
    judge(reply.outcome != "acknowledged", str(reply))
