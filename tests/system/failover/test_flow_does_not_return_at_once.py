"""A flow stays off a hostile link, also if that loses its half of the packets in bursts.

NORTH's link to Bob passes keepalives, and drops all payments for one second in every two. SOUTH is sound. After ten
seconds of that, a flow must have learnt enough to lose payments in at most half of the next ten bursts.
Control: the link loses half of them at random.
"""

import time

from harness.lab import ALICE, BOB, NORTH, Network
from harness.library import LabHost
from harness.setting import CONTROL
from harness.timing import Later, sleep_until
from harness.verdict import judge, need

RATE, BURSTS = 50, 15


def test_flow_does_not_return_at_once() -> None:
    net = Network()
    alice, bob = LabHost(net, ALICE, 31300, None), LabHost(net, BOB, 31301, None)
    ip, port = next(it for it in net.manifest["links"] if it["a"] == f"{NORTH}#2")["b_addr"].split(":")
    payments, over_it = f"ip daddr {ip} udp dport {port} meta length > 300", f"{NORTH}>{BOB}"

    def pay():
        for number in range(1, 1 << 20):
            alice.pay(bob, number, 1028)
            time.sleep(1 / RATE)

    Later(pay)
    time.sleep(2)
    need(over_it in alice.ends()[-1][5], "payments do not take the faster carrier")
    began = time.time()
    if CONTROL:
        net.degrade(f"{NORTH}#2", "loss: 0.5, one_way: true")
    for burst in range(BURSTS):
        table = CONTROL or net.drop(payments)
        sleep_until(began + 2 * burst + 1, time.time)
        if not CONTROL:
            net.heal(table)
        sleep_until(began + 2 * burst + 2, time.time)
    ends = [it for it in alice.ends(began + 9.5) if float(it[3]) < began + 2 * BURSTS - 0.5]
    # A payment that names a second path was resent.
    hit = {round((float(it[3]) - began) / 2) for it in ends if over_it in it[5] and "," in it[5]}
    words = (
        f"the flow lost payments on the link in {len(hit)} of the last 10 bursts; {sum(over_it in it[5] for it in ends)} of "
        f"{len(ends)} payments took it; the slowest took {max(float(it[0]) - float(it[3]) for it in ends):.2f} s"
    )
    judge(len(hit) > 5, words, words)
