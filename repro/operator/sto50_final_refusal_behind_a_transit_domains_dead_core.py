"""STO-50: A < K = D = E = L > B and K = F = L. The cores D and E are a third domain. A's policy forbids F.

L7: the link E-L comes up while D has no replica, so L's beacon is stuck at D. K still holds D's own beacon and L holds E's,
so neither is unfed, and D is on no segment that is looked up. The refusal is final. The control leaves D's replica running.
"""

import signal
import time
from pathlib import Path

from harness import CONTROL, Network, main, need, say, tessa, verdict, wait


def script():
    net = Network()
    near, forbidden = net.member("K"), net.member("F", core=True)
    transit, dead, far = net.member("E", isd=3), net.member("D", isd=3, core=True), net.member("L", isd=2)
    a, b = net.member("A"), net.member("B", isd=2)
    for ends in ((near, dead), (dead, transit), (near, forbidden), (forbidden, far), (near, a), (far, b)):
        net.link(*ends)
    late = net.link(transit, far)
    net.cut(late)
    net.enrol().start(healthy=False)
    time.sleep(3)
    for root in (near, transit, far):
        for isd in {1, 2, 3} - {root.isd}:
            root.pki("admit", f"ISD{isd}-S1.trc")
    Path("policy.yaml").write_text(f'acl: ["- {forbidden.ia}", "+"]')
    Path("payment").write_text("pay 100 EUR")
    pay = ["send", b.host().address, "payment", "--net", a.dir, "--policy", "policy.yaml"]
    wait("a path", lambda: a.paths(b))
    time.sleep(3)

    if not CONTROL:
        dead.replicas[0].stop(signal.SIGKILL)
    time.sleep(4)
    net.mend(late)
    time.sleep(10)
    said = tessa(*pay, check=False).stdout.strip()
    say(said)
    if not CONTROL:
        dead.replicas[0].start()
    time.sleep(5)
    need(tessa(*pay, check=False).returncode == 0, "no payment passes although all replicas run")
    verdict("forbids every path" in said and f"with every link up: {said}", "no refusal was final")


main(script)
