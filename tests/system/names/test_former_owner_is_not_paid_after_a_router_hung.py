"""The payer's only router hangs for 10 s, so all its member's links are down. After 5 s a BIC moves.
Ten payments are posted 4 s after the move, just before the router runs again. They then race the news, so that is done up to four times.

None may reach the former owner. Control: the link is cut in place of that.
"""

import json
import time

import pytest

from harness.commands import tessa
from harness.pages import fetch
from harness.process import Program
from harness.setting import CONTROL, PORTS
from harness.spaces import Network, wait_for_paths
from harness.timing import Later, tally, wait_for
from harness.verdict import fault, held, say

NAME = "payments@BANKDEFF"


@pytest.mark.long
def test_former_owner_is_not_paid_after_a_router_hung() -> None:
    net = Network()
    house = net.member("house", core=True)
    bob, carol, payer = (net.member(it) for it in ("bob", "carol", "payer"))
    links = [net.link(house, it) for it in (bob, carol, payer)]
    net.start()
    wait_for_paths(payer, bob), wait_for_paths(payer, carol)
    tessa(f"name give BANKDEFF {bob.isd_as} --net house")
    for member in (bob, carol):
        tessa(f"name publish {NAME} {member.receive()} --ahead --net {member.name}")
    listen, router = f"127.0.0.1:{next(PORTS)}", payer.routers[0]
    Program("gateway", "--net", payer.folder, "--listen", listen).first_line()

    def pay():
        """The member that was paid, or why none was."""
        status, text = fetch(listen, f"/v1/messages?to={NAME}&timeout=10", "pay 100 EUR", 20)
        reply = json.loads(text)
        return reply["to"].split(",")[0] if status == 200 else f"{status} {reply.get('reason')}"

    for turn, (former, new) in enumerate([(bob, carol), (carol, bob)] * (1 if CONTROL else 2)):
        wait_for(lambda: pay() == former.isd_as, 20, "a payment before the fault")
        time.sleep(3)
        links[2].cut() if CONTROL else router.signal("STOP")
        time.sleep(5)
        tessa(f"name give BANKDEFF {new.isd_as} --move --net house")
        time.sleep(4)
        if fetch(listen, f"/v1/names/{NAME}", timeout=5)[0] == 200:
            fault(f"9 s into the outage, the name still counts; the router is paused: {router.is_paused()}")
        posts = [Later(pay) for _ in range(10)]
        time.sleep(1 - 0.09 * turn)
        router.signal("CONT")
        for end in links[2].ends * CONTROL:
            end.heal()
        paid = [it.result() for it in posts]
        say(tally(paid))
        if former.isd_as in paid:
            fault(
                f"the former owner got {paid.count(former.isd_as)} of 10 payments that were posted 4 s after the move"
            )
    held("no former owner got a payment")
