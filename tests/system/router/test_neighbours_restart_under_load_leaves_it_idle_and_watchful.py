"""After the router at the far end of a heavy link restarts, this one falls idle, and still notices dead links.

The bank restarts its router under a load that has opened lanes. Later, with no load, the carrier dies. It has a link on
each of the house's threads. Control: the bank does not restart.
"""

import os
import threading
import time
from itertools import count
from pathlib import Path

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import Later, wait, wait_for
from harness.verdict import judge

LINKS, PATIENCE = 8, 20


def flood(payer, payee, stopping):
    """About 15,000 packets a second."""
    numbers = count(10**7)
    while not stopping.wait(0.01):
        orders = (f"send 1 {payee.address} {next(numbers)} 40000 5000" for _ in range(5))
        print(";".join(orders), file=payer.process.stdin)


def cores(node):
    def ticks():
        return sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    before = ticks()
    time.sleep(2)
    return (ticks() - before) / 2 / os.sysconf("SC_CLK_TCK")


def test_neighbours_restart_under_load_leaves_it_idle_and_watchful() -> None:
    net = Network()
    house, bank, carrier = net.member("house"), net.member("bank"), net.member("carrier")
    net.link(house, bank)
    links = [net.link(house, carrier) for _ in range(LINKS)]
    net.enrol().start()
    (router,), payee, stopping = house.routers, house.host(), threading.Event()
    for payer in [bank.host() for _ in range(3)]:
        payer.first_payment(payee)
        Later(flood, payer, payee, stopping)
    wait("a lane", lambda: router.metric('tessa_link_lanes{.*state="up".*}'), 120)
    if not CONTROL:
        bank.routers[0].restart()
    time.sleep(3)
    stopping.set()
    is_idle = wait_for(lambda: cores(router) < 0.4, PATIENCE)

    def missed():
        return sum(router.state(it) == "up" for it in links)

    wait("the carrier's links", lambda: missed() == LINKS, PATIENCE)
    for node in carrier.nodes:
        node.kill()
    wait_for(lambda: not missed(), PATIENCE)
    words = f"with no load it takes {cores(router):.1f} cores, and {missed()} of {LINKS} dead links are up"
    judge(not is_idle or missed(), words, words)
