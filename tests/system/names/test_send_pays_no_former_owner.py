"""`tessa send` offers a file to a BIC's former owner no more once it has heard of the move.

The owner's receiver is stopped, so the command waits, with nothing sent. The BIC moves, and 12 s later that receiver starts
again. Control: the command begins after the move.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.process import Program
from harness.setting import CONTROL, write
from harness.verdict import judge
from names.named import NAME, publish


def test_send_pays_no_former_owner() -> None:
    def send():
        return Program("send", NAME.address, write("payment", "pay 100"), "--net", "alice", "--timeout", 60)

    start_network()
    former = Application()
    alice, bob, carol = Gateway("alice"), Gateway("bob", former), Gateway("carol", Application())
    publish([bob], alice)
    tessa(f"name publish {NAME.address} {carol.address} --ahead --net carol")
    alice.warm(NAME)
    bob.stop()
    former.deliveries.clear()
    command = None if CONTROL else send()
    time.sleep(8)
    tessa(f"name give BANKDEFF {MEMBERS['carol']} --move --net core1")
    time.sleep(12)
    bob.start()
    command = command or send()
    command.wait(70)
    judge(former.deliveries, f"the former owner got {len(former.deliveries)}; {command.said()}")
