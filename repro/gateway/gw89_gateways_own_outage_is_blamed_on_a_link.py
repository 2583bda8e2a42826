"""The machines of four paying gateways lose all their packets for 3.5 s. No link or router fails.

In the 20 s after that, none may tell its operator that a link loses messages. Control: no outage.
"""

import time
from itertools import count

from harness import CONTROL, Application, Gateway, Later, drop, heal, main, wait_for


def check():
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
    return bool(alarms), f"alarms: {alarms}"


main(check)
