"""One replica of three is enough to pay.

Every member loses two of its three replicas, as with one of two data centres. Later the survivors restart. A new host
must pay within 1 s, also once every segment from before has expired. The control kills only one of three.
"""

import time

from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths
from harness.verdict import fault, held, say

LIFETIME_S = 15


def test_one_of_three_is_enough_to_pay() -> None:
    net = Network()
    core, a, b = net.member("K", core=True, segment_lifetime_s=LIFETIME_S), net.member("A"), net.member("B")
    net.link(core, a), net.link(core, b)
    net.start()
    wait_for_paths(a, b)
    address = b.receive()
    must_send(a, address)

    def pay(when: str) -> None:
        began = time.monotonic()
        outcome = a.send(address)
        seconds = time.monotonic() - began
        if outcome != "acknowledged" or seconds > 1:
            fault(f"{when}, after {seconds:.2f} s: {outcome}")
        say(f"{when}: paid in {seconds:.2f} s")

    for member in net.members:
        for replica in member.replicas[: 1 if CONTROL else 2]:
            replica.kill()
    time.sleep(5)
    pay("5 s after the loss")

    for member in net.members:
        member.replicas[2].kill()
        member.replicas[2].start()
    time.sleep(LIFETIME_S + 2)
    pay("a lifetime after the survivors' restart")
    if not CONTROL and a.replicas[2].ask_patiently(core, b, fresh=True).whole:
        fault("a lone replica called its answer whole")
    held("new hosts paid within 1 s")
