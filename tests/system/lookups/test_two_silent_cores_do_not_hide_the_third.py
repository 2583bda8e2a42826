"""Two silent cores do not hide the answer of a third (L6, B4).

A and B are children of three cores. The two that are nearer to A lose their replicas, and their routers go on. Other
lookups put A's waits for those two out of step. That is a matter of chance, so there are five members like A. The
control stops only the nearest core's replica.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.verdict import fault, held, say


def test_two_silent_cores_do_not_hide_the_third() -> None:
    net = Network()
    cores = [net.member(f"K{n}", core=True, replicas=1) for n in (1, 2, 3)]
    payers, b = [net.member(f"A{n}", replicas=1) for n in range(5)], net.member("B", replicas=1)
    for n, core in enumerate(cores):
        net.link(cores[n - 1], core), net.link(core, b)
        for a in payers:
            net.link(core, a, latency_ms=1 + 5 * n)
    away = net.member("C", replicas=1)
    last = net.link(cores[2], away)
    net.start()
    wait_for_paths(b, away)
    last.cut()
    for a in payers:
        wait_for_paths(b, a, 5)
    address = b.receive()
    time.sleep(3)
    for core in cores[: 1 if CONTROL else 2]:
        core.replicas[0].stop(signal.SIGKILL)
    time.sleep(8)

    def look_up(a):
        """Another client at A, which keeps asking for a member whose link is down."""
        while True:
            a.replicas[0].ask(ANY_CORE, away, fresh=True)
            time.sleep(0.1)

    def pay(a):
        threading.Thread(target=look_up, args=[a], daemon=True).start()
        time.sleep(6 + payers.index(a) * 0.7)
        began = time.monotonic()
        outcome = a.send(address, "--timeout 20")
        took = time.monotonic() - began
        say(f"{a.name}, after {took:.1f} s: {outcome}; /health: {a.replicas[0].page('health').strip()}")
        return took if outcome == "acknowledged" else float("inf")

    with ThreadPoolExecutor(len(payers)) as pool:
        late = [took for took in pool.map(pay, payers) if took > 10]
    say(f"at K3: {cores[2].replicas[0].ask_patiently(ANY_CORE, b)}")
    if late:
        fault(f"15 s after the fault, {len(late)} of {len(payers)} payments were refused or took over 10 s")
    held("every payment passed by the third core")
