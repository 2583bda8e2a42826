"""The payer's two cores run the last release; all others, the root's holder among them, run this one.

Names must pass them by. Then those cores' replicas pause for 4 s, so that the payer calls another core for a minute and hears the names.
After that minute the BIC moves, and no later payment may reach its former owner. Control: all run this release.
"""

import json
import time

import pytest

from harness.commands import tessa
from harness.pages import fetch
from harness.process import Program, daemon
from harness.setting import CONTROL, LAST_RELEASE, PORTS, TESSA
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally, wait_for
from harness.verdict import judge_faults, say

NAME = "payments@BANKDEFF"


@pytest.mark.long
@pytest.mark.upgrade
def test_names_pass_two_cores_on_the_last_release() -> None:
    net = Network()
    house, left, right = (net.member(it, core=True) for it in ("house", "left", "right"))
    former, new, payer = (net.member(it) for it in ("former", "new", "payer"))
    for ends in (
        (house, left),
        (house, right),
        (left, right),
        (house, former),
        (house, new),
        (left, payer),
        (right, payer),
    ):
        net.link(*ends)
    net.make_keys()
    for member in net.members:
        member.configure()
        program = LAST_RELEASE if member in (left, right) and not CONTROL else TESSA
        for node in member.nodes:
            node.launch(*node.inside, *daemon(node.name, member.folder, program), stderr=node.log)
    wait_for_paths(payer, former), wait_for_paths(payer, new)
    tessa(f"name give BANKDEFF {former.isd_as} --net house")
    for member in (former, new):
        tessa(f"name publish {NAME} {member.receive()} --ahead --net {member.name}")
    listen = f"127.0.0.1:{next(PORTS)}"
    Program("gateway", "--net", payer.folder, "--listen", listen).first_line()

    def pay():
        """The member that was paid, or why none was."""
        status, text = fetch(listen, f"/v1/messages?to={NAME}&timeout=2", "pay 100 EUR", 12)
        reply = json.loads(text)
        return reply["to"].split(",")[0] if status == 200 else f"{status} {reply.get('reason')}"

    faults = []
    if not wait_for(lambda: pay() == former.isd_as, 20, gap=0.5):
        faults.append(f"20 s after the name was published: {pay()}")
    for which in ("STOP", "CONT"):
        for replica in left.replicas + right.replicas:
            replica.signal(which)
        time.sleep(4)
    say(f"after the pause: {tally(sample(pay, 75, 1))}")
    tessa(f"name give BANKDEFF {new.isd_as} --move --net house")
    time.sleep(10)
    paid = sample(pay, 20, 1)
    say(f"10 to 30 s after the move: {tally(paid)}; the payer's replicas: {[it.health() for it in payer.replicas]}")
    if former.isd_as in paid:
        faults.append(
            f"10 to 30 s after the move, the former owner got {paid.count(former.isd_as)} of {len(paid)} payments"
        )
    judge_faults(faults, "the name and its move reached the payer")
