"""STO-56: A < K = D = E = L > B and K = F = L. The cores D and E are a third domain. A's policy forbids F.

L7: the link E-L comes up while the clock of D's replica is a minute off. It signs nothing, so L's beacon is stuck there.
But its reports stay fresh and nobody is unfed, so the refusal is final. The control kills that replica instead.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, Network, main, need, say, tessa, verdict, wait

from rig.clocks import Hook
from rig.process import daemon

TIMEOUT_S = 5


def script():
    net = Network()
    near, forbidden = net.member("K"), net.member("F", core=True)
    transit, wrong, far = net.member("E", isd=3), net.member("D", isd=3, core=True), net.member("L", isd=2)
    a, b = net.member("A"), net.member("B", isd=2)
    for ends in ((near, wrong), (wrong, transit), (near, forbidden), (forbidden, far), (near, a), (far, b)):
        net.link(*ends)
    late = net.link(transit, far)
    net.cut(late)
    net.enrol().start(healthy=False)
    clock = Hook("wall", "if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += *dial;")
    replica = wrong.replicas[0]
    time.sleep(3)
    for root in (near, transit, far):
        for isd in {1, 2, 3} - {root.isd}:
            root.pki("admit", f"ISD{isd}-S1.trc")
    replica.stop()
    replica.launch(*daemon(replica.name, replica.dir), stderr=Path("wrong.log"), env=clock.env)
    Path("policy.yaml").write_text(f'acl: ["- {forbidden.ia}", "+"]')
    Path("payment").write_text("pay 100 EUR")
    pay = ["send", b.host().address, "payment", "--net", a.dir, "--policy", "policy.yaml", "--timeout", TIMEOUT_S]
    wait("a path", lambda: a.paths(b))
    time.sleep(5)

    if CONTROL:
        replica.stop(signal.SIGKILL)
    else:
        clock.set(60)
    time.sleep(4)
    net.mend(late)
    time.sleep(10)
    began = time.monotonic()
    done = tessa(*pay, check=False)
    took = time.monotonic() - began
    say(f"after {took:.1f} s: {done.stdout.strip()}")
    if CONTROL:
        replica.start()
    clock.set(0)
    time.sleep(6)
    need(tessa(*pay, check=False).returncode == 0, "no payment passes although all replicas are sound")
    is_final = "forbids every path" in done.stdout and took < TIMEOUT_S - 1
    verdict(is_final and f"with every link up, after {took:.1f} s: {done.stdout.strip()}", "no refusal was final")


main(script)
