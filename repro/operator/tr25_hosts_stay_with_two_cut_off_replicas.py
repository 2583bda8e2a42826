"""TR-25: two of the bank's five replicas are cut off from their siblings and their router, but hosts reach all five.

T8: a host of the house, which has sessions with the bank's tills, is revoked. A till follows two replicas. If both say
`unsure` it calls no other unless a session is to be opened, so the revoked host goes on paying. Control: no cut.
"""

import os
import time

from harness import CONTROL, Network, main, need, nft, say, verdict

# Each picks those two replicas with a chance of a quarter.
TILLS = 28
# All connections on loopback come from one address, so the cut tells processes apart by their group.
CUT_OFF, HOST = 33, 44


def script():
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
    verdict(
        paid and f"15 s after its revocation, {paid} of {TILLS} tills acknowledged a payment of the revoked host",
        f"none of {TILLS} tills took a payment of the revoked host",
    )


main(script)
