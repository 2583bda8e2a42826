"""A revocation passes a parent whose replica is dead, and whose router forwards.

house > carrier > bank. The house revokes one of its hosts, which keeps trying to pay the bank. Control: the carrier's
replica stays up.
"""

import signal
import time

import pytest

from harness.domains import Network
from harness.setting import CONTROL
from harness.verdict import judge, say
from revocation.attempts import paid_after_revoking


@pytest.mark.long
def test_passes_a_parent_without_replicas() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    carrier, bank = net.add("carrier", "7-ff00:0:10"), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", carrier)
    net.link(carrier, "child", bank)
    net.found(house)
    net.start()
    till, stolen, honest = bank.host("till").recv(), house.host("stolen"), house.host("honest")
    stolen.must_pay(till)

    if not CONTROL:
        carrier.signal(signal.SIGKILL, 1)
        time.sleep(3)
    paid = paid_after_revoking(stolen, till)
    honest.must_pay(till)
    knows = stolen.digest in bank.status()["revoked_keys"]
    say(f"the bank's /health: {bank.page('/health').strip()}")
    judge(
        paid or not knows,
        f"{len(paid)} payments of the revoked host were acknowledged, the last {max(paid, default=0):.0f} s after "
        f"the revocation (limit 5 s); the bank's running replica {'has' if knows else 'lacks'} the revocation",
        "the bank refused the revoked host, and took an honest one's payment",
    )
