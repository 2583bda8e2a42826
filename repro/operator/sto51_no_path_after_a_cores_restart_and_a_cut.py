"""STO-51: K3 = K2 = K1 = F > B, where F and B are another domain. A is below K2 and K3, and further away below K1.

L6, B4: K1's replica is down for some seconds. Soon after its return K1-K2 is cut. Every process runs and the way from A
over K1 is sound, but A finds no path to B for about 25 s. That depends on a phase, so it can hold by chance.
The control leaves out K1's outage.
"""

import signal
import time

from harness import CONTROL, Network, main, say, tessa, verdict, wait

LINKS = "K1-K2 K2-K3 K2-S K1-M K3-M K2-M S-M K1-T K1-U U-A S-A K2-A T-A K3-A F-B K1-F K1-F"


def script():
    net = Network()
    members = {name: net.member(name, core=name[0] == "K") for name in ("K1", "K2", "K3", *"SMTUA")}
    members |= {name: net.member(name, isd=2) for name in "FB"}
    for ends in LINKS.split():
        near, far = (members[name] for name in ends.split("-"))
        link = net.link(near, far)
        for end in (near, far):
            end.settings.setdefault("latency_ms", {})[str(link)] = 15 if ends in ("T-A", "U-A") else 1
    core, a, b = members["K1"], members["A"], members["B"]
    net.enrol().start(healthy=False)
    time.sleep(3)
    core.pki("admit", "ISD2-S1.trc"), members["F"].pki("admit", "ISD1-S1.trc")
    wait("a path", lambda: a.paths(b))
    time.sleep(3)

    if not CONTROL:
        core.replicas[0].stop(signal.SIGKILL)
        time.sleep(4)
        a.paths(b)
        core.replicas[0].start()
        time.sleep(4)
    wait("a path before the cut", lambda: a.paths(b))
    net.cut(1)
    time.sleep(8)
    answers = [tessa("paths", b.ia, "--net", a.dir, "--timeout", "4", check=False) for _ in range(3)]
    failed = [it.stdout for it in answers if it.returncode]
    say([f"{it}: {it.health()}" for it in core.replicas + a.replicas])
    verdict(failed and f"from 8 s after the cut, {len(failed)} of 3 lookups: {failed[0]}", "A has paths")


main(script)
