"""The payer's first replica runs this release, and the other two still the last release, as in a rolling upgrade. Its gateway has heard the names.
Then that replica stops, and 10 s later a BIC moves.

The gateway must refuse, or pay the new owner. Control: all three run this release.
"""

import json
import time

import pytest

from harness.commands import tessa
from harness.pages import fetch
from harness.process import Program, daemon
from harness.setting import CONTROL, LAST_RELEASE, PORTS
from harness.spaces import Network, wait_for_paths
from harness.timing import sample, tally, wait_for
from harness.verdict import judge, need, say

NAME = "payments@BANKDEFF"


@pytest.mark.long
@pytest.mark.upgrade
def test_name_moves_for_a_payer_whose_upgraded_replica_stops() -> None:
    net = Network()
    house = net.member("house", core=True)
    former, new, payer = (net.member(it) for it in ("former", "new", "payer"))
    for member in (former, new, payer):
        net.link(house, member)
    net.make_keys()
    for member in net.members:
        member.configure()
        for node in member.nodes:
            if node in payer.replicas[1:] and not CONTROL:
                node.launch(*node.inside, *daemon(node.name, member.folder, LAST_RELEASE), stderr=node.log)
            else:
                node.start()
    wait_for_paths(payer, former), wait_for_paths(payer, new)
    tessa(f"name give BANKDEFF {former.isd_as} --net house")
    for member in (former, new):
        tessa(f"name publish {NAME} {member.receive()} --ahead --net {member.name}")

    def pay():
        """The member that was paid, or why none was."""
        status, text = fetch(listen, f"/v1/messages?to={NAME}&timeout=3", "pay 100 EUR", 12)
        reply = json.loads(text)
        return reply["to"].split(",")[0] if status == 200 else f"{status} {reply.get('reason')}"

    # A gateway draws its replicas, and every other one gets the first.
    for _ in range(12):
        listen = f"127.0.0.1:{next(PORTS)}"
        gateway = Program("gateway", "--net", payer.folder, "--listen", listen)
        gateway.first_line()
        if wait_for(lambda: pay() == former.isd_as, 3):
            break
        gateway.stop()
    need(gateway.is_running(), "no gateway heard the names")

    payer.replicas[0].stop()
    time.sleep(10)
    tessa(f"name give BANKDEFF {new.isd_as} --move --net house")
    time.sleep(10)
    paid = sample(pay, 10, 1)
    say(tally(paid))
    wrong = paid.count(former.isd_as)
    judge(
        wrong, f"10 to 20 s after the move, the former owner got {wrong} of {len(paid)} payments", "it got no payment"
    )
