"""A host hears of a revocation although both replicas that it follows are cut off (T8).

Two of the bank's five replicas lose their siblings and their router, but hosts reach all five. A host of the house,
which has sessions with the bank's tills, is revoked. Control: no cut.
"""

import os
import time

from harness.firewall import nft
from harness.machines import Network
from harness.setting import CONTROL
from harness.verdict import judge_faults, need, say

# Each picks those two replicas with a chance of a quarter.
TILLS = 28
# All connections on loopback come from one address, so the cut tells processes apart by their group.
CUT_OFF, HOST = 33, 44


def test_hosts_leave_two_cut_off_replicas() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank", replicas=5)
    net.link(house, bank)
    net.enrol().start()
    majority, minority = bank.replicas[:3], bank.replicas[3:]
    stolen = house.host()
    os.setegid(CUT_OFF)
    for replica in minority:
        replica.restart()
    os.setegid(HOST)
    net.settle()
    tills = [bank.host() for _ in range(TILLS)]
    for till in tills:
        stolen.first_payment(till)
    time.sleep(2)

    if not CONTROL:
        rule, there = "add rule ip cut out meta skgid", ",".join(it.ip for it in minority)
        nft(
            "add table ip cut; add chain ip cut out { type filter hook output priority 0; };"
            f"{rule} {os.getgid()} ip daddr {{ {there} }} th dport 30042 drop;"
            f"{rule} {CUT_OFF} meta l4proto udp drop; {rule} {CUT_OFF} tcp dport 30042 ip daddr != {{ {there} }} drop"
        )
    time.sleep(6)
    house.pki("host", "revoke", stolen.key)
    house.apply()
    time.sleep(15)
    need(all(it.status()["revoked_keys"] for it in majority), "the majority lacks the revocation")
    outcomes = stolen.outcomes([stolen.submit(till, 2) for till in tills])
    say(dict(outcomes))
    paid = outcomes["acknowledged"]
    judge_faults(
        paid and f"15 s after its revocation, {paid} of {TILLS} tills acknowledged a payment of the revoked host",
        f"none of {TILLS} tills took a payment of the revoked host",
    )
