"""A revocation reaches a host whose wall clock keeps stepping.

The clock jumps between right and 1.5 s ahead three times a second, which is within the 2 s allowed. Control: the steps
are of 0.5 s.
"""

import os
import threading
import time
from itertools import cycle
from unittest.mock import patch

from harness.clocks import Hook
from harness.domains import SPREAD, Network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge

AHEAD = """if (clock == CLOCK_REALTIME) {
    long nanos = time->tv_nsec + *dial * 1000000;
    time->tv_sec += nanos / 1000000000, time->tv_nsec = nanos % 1000000000;
}"""


def keep_stepping(clock: Hook) -> None:
    for millis in cycle([500 if CONTROL else 1500, 0]):
        clock.set(millis)
        time.sleep(0.3)


def test_reaches_a_host_whose_clock_keeps_stepping() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:10")
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    clock, till, thief = Hook("wall", AHEAD), house.host("till"), bank.host("thief").gateway()
    with patch.dict(os.environ, clock.env):
        till.recv()
    thief.must_pay(till)

    def keep_paying() -> None:
        while True:
            honest.pay(till)
            time.sleep(0.02)

    honest = bank.host("honest").gateway()
    honest.must_pay(till)
    threading.Thread(target=keep_paying, daemon=True).start()
    threading.Thread(target=keep_stepping, args=[clock], daemon=True).start()
    time.sleep(1)
    thief.revoke()
    is_shut_out = comes_true(SPREAD, lambda: not thief.pays(till))
    judge(not is_shut_out, f"a revoked host still pays after {SPREAD} s", "the revoked host was shut out")
