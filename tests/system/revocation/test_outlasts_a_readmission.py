"""A host stays revoked when its domain is withdrawn and admitted again (T8).

While the domain is withdrawn, its neighbour offers its trust material at their next comparison. The admission follows
within a second of that. Another comparison may hide a fault by chance, so there are several tries. Control: the
admission comes 4 s after both ends have compared.
"""

import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import wait, within
from harness.verdict import judge_faults, need, say


def test_outlasts_a_readmission() -> None:
    net = Network()
    house, abroad = net.member("house"), net.member("abroad", isd=2)
    net.link(house, abroad)
    net.enrol().start(healthy=False)
    wait("the replicas", lambda: all(it.health() for it in net.nodes))
    house.pki("admit", "ISD2-S1.trc", check=False), abroad.pki("admit", "ISD1-S1.trc", check=False)
    net.settle()
    till, stolen, honest, replica = house.host(), abroad.host(), abroad.host(), house.replicas[0]
    stolen.first_payment(till)
    abroad.pki("host", "revoke", stolen.key)
    abroad.apply()
    time.sleep(5)
    need(not stolen.pays(till, 1), "the revoked host still pays")

    def refused():
        return replica.metric("tessa_trust_refused_total")

    for _ in range(1 if CONTROL else 5):
        before = refused()
        house.pki("withdraw", 2)
        say(f"compared {wait('a comparison', lambda before=before: refused() > before, 70):.1f} s after the withdrawal")
        if CONTROL:
            within(35, lambda before=before: refused() > before + 1)
            time.sleep(4)
        house.pki("admit", "ISD2-S1.trc")
        time.sleep(0.3)
        need(honest.pays(till), "an honest host cannot pay")
        if stolen.pays(till, 1):
            more = (within(60, lambda: not stolen.pays(till, 1)) or 60) - 1
            judge_faults(
                f"the revoked host's payments were acknowledged until {0.3 + more:.0f} s after the admission", ""
            )
    judge_faults([], "the revoked host could not pay after the admission")
