"""Names outlast the receiver's dead replicas, also if it is the first of two holders of a root.

Control: the receiver is the second holder.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.domains import SPREAD
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge
from names.named import NAME


def test_names_outlast_the_replicas_of_a_root_holder() -> None:
    core = start_network()["core2" if CONTROL else "core1"]
    alice, receiver = Gateway("alice"), Gateway(core.name, Application())
    tessa(f"name give BANKDEFF {MEMBERS[core.name]} --net core1")
    tessa(f"name publish {NAME.address} {receiver.address} --ahead --net {core.name}")
    wait("the name", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 200)
    alice.warm(NAME)

    core.stop(*core.replicas)
    time.sleep(SPREAD)
    alice.warm(receiver)
    reply = alice.post(NAME, "by-name", timeout=20)
    judge(reply.status != 200, f"a payment by name got {reply}; the gateway's /health: {alice.health()}")
