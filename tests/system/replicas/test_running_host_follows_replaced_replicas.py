"""A running host follows its replicas to new machines, and so hears of a ban.

The bank replaces its three replicas' machines one after another, as the runbook says, and gives its host the new
topology each time. Control: no machine is replaced.
"""

import signal
import time

import pytest

from harness.library import Flow
from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults, need, say


@pytest.mark.long
def test_running_host_follows_replaced_replicas() -> None:
    net = Network()
    house, bank, rogue = net.member("house"), net.member("bank", replicas=3), net.member("rogue")
    net.link(house, bank), net.link(house, rogue)
    net.enrol().start()
    payer, banned, honest = bank.host(), rogue.host(), house.host()
    payer.first_payment(banned)
    flow = Flow(payer, banned, rate=5)
    for place in range(0 if CONTROL else 3):
        bank.replicas[place].stop(signal.SIGKILL)
        bank.replace_replica(place)
        say(f"replaced {bank.replicas[place]}; all three say ok")
        time.sleep(3)
    time.sleep(3)
    need(payer.pays(banned), "the host stopped paying before the ban")
    house.pki("ban", rogue.ia)
    wait("the bank's replicas to hold the ban", lambda: all(rogue.ia in it.status()["banned"] for it in bank.replicas))
    time.sleep(10)
    flow.stop()
    after, before = len(banned.received), payer.burst(banned)
    after = len(banned.received) - after
    new_peer = payer.burst(honest, count=3, timeout=5)
    say(f"to the banned member: {dict(before)}; to a new peer: {dict(new_peer)}")
    judge_faults(
        [
            after and f"10 s after the ban, {after} of 10 payments still reached the banned member (expected none)",
            not new_peer["acknowledged"] and "the host cannot pay a new peer, since it reaches no replica",
        ],
        "the host heeded the ban, and paid a new peer",
    )
