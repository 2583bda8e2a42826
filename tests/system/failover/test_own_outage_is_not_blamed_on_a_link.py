"""A gateway does not blame a link for its own outage.

The machines of four paying gateways lose all their packets for 3.5 s. No link or router fails. In the 20 s after that,
none may tell its operator that a link loses messages. Control: no outage.
"""

import time
from itertools import count

from harness.applications import Application
from harness.firewall import drop, heal
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import judge


def test_own_outage_is_not_blamed_on_a_link() -> None:
    start_network()
    application = Application()
    receivers = [Gateway(it, application) for it in ("bob", "bob", "carol")]
    payers = [Gateway("alice") for _ in range(4)]

    def pay(payer):
        for number in count():
            Later(payer.post, receivers[number % len(receivers)], f"{payer.port}-{number}")
            time.sleep(0.08)

    for payer in payers:
        Later(pay, payer)
    time.sleep(3)
    ports = [] if CONTROL else [it.address.rpartition(":")[2].removesuffix("/0") for it in payers]
    drop(*(f"udp {end} {port}" for port in ports for end in ("sport", "dport")))
    time.sleep(3.5)
    heal()
    alarms = wait_for(lambda: [text for it in payers if "avoided" in (text := it.health()[1])], 20, gap=1)
    judge(bool(alarms), f"alarms: {alarms}")
