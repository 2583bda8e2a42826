"""An instance hangs, and more payments wait for it than its session has room for. Its member publishes another in its place.

The payer's gateway must go on. That is done up to 40 times. Control: nothing is published.
"""

import resource
import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import fault, held
from names.named import NAME, publish

PAYMENTS, BODY = 4000, b"x" * 40_000


def test_gateway_outlives_a_new_instance_while_payments_queue() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    start_network()
    alice, instances = Gateway("alice"), [Gateway("bob", Application()) for _ in range(2)]
    publish(instances[:1], alice)
    for it in instances:
        alice.warm(it)
        it.signal("STOP")
    connections = [alice.connect() for _ in range(PAYMENTS)]
    for number, it in enumerate(connections):
        it.sendall(alice.request(NAME, f"key-{number}", BODY, timeout=60))
    for turn in range(1, 41):
        if not CONTROL:
            tessa(f"name publish {NAME.address} {instances[turn % 2].address} --net bob")
        time.sleep(0.7)
        if (code := alice.process.poll()) is not None:
            why = alice.log.read_text().partition("panicked")[2][:150]
            fault(f"the payer ended with {code} at change {turn}: {why}")
    held("the payer runs")
