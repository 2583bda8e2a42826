"""OP-30: doctor finds no fault in a member whose only replica cannot start.

Breaks O6 ("missing replica"). Trigger: tessa.json gives the replica the router's `metrics` address,
so it exits at its start. Control: it has its own, and is killed.
Cause: doctor takes whatever answers at that address for the replica, and nothing refuses the file.
"""

import signal
import time

from harness import CONTROL, Network, main, say, verdict, wait


def script():
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    router, replica = bank.routers[0], bank.replicas[0]
    if not CONTROL:
        replica.pages = router.pages
    net.enrol()
    if any(it.export(check=False).returncode for it in net.nodes):
        verdict([], "the settings are refused")
    for node in (*house.nodes, router):
        node.start()
    wait("the router", router.is_ok)
    replica.start()
    time.sleep(3)
    replica.stop(signal.SIGKILL)
    status, text = bank.doctor()
    say(replica.log().splitlines()[-1])
    verdict(
        "missing replica" not in text and f"no replica runs, and doctor exits {status}: {text}",
        "doctor names the missing replica",
    )


main(script)
