"""A replica refuses to reload another member's key and certificate, and goes on signing link states.

An operator who runs two members copies the wrong one's crypto/ into a replica's folder. Later one of the bank's two
links fails. Control: it is the right member's crypto/.
"""

import shutil
import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.verdict import judge_faults


def test_another_members_keys_are_refused() -> None:
    net = Network()
    house, bank, sister = net.member("house"), net.member("bank"), net.member("sister")
    first, _, _ = net.link(house, bank), net.link(house, bank), net.link(house, sister)
    net.enrol().start()
    payee = house.host()
    bank.host().first_payment(payee)
    replica = bank.replicas[0]
    (bank if CONTROL else sister).pki("export", "replica", "--out", "staged")
    shutil.rmtree(replica.dir / "crypto")
    shutil.copytree("staged/crypto", replica.dir / "crypto")
    replica.reload()
    time.sleep(3)
    net.cut(first)
    time.sleep(6)
    listed, health = replica.status()["links_down"], replica.health()
    outcomes = bank.host().burst(payee, timeout=5)
    judge_faults(
        [
            not CONTROL
            and health == "ok"
            and f"the replica of {bank.ia} took the keys of {sister.ia}, and /health says ok",
            first not in listed and f"6 s after link {first} was cut it lists {listed} as down",
            not outcomes["acknowledged"] and f"a new host's payments end {dict(outcomes)}, although link 2 works",
        ],
        "the replica still signs as its own member, and payments pass",
    )
