"""A receiver that dies with a payment saved and its receipt lost, and a standby that takes its address."""

import http.client
import time

from harness.lab import ALICE, Network
from harness.pages import new_payment
from harness.process import Program
from harness.setting import CONTROL, WORK
from harness.timing import Later, wait_for
from harness.verdict import fault, held, unsure

FLOATING = "10.9.0.7"


def pay_across_a_takeover(machines, device, move_address):
    """`machines` has the prefix that runs a command on "active" and on "standby". The first is behind `device`."""
    network = Network()
    gateway = Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001")
    gateway.first_line()
    statuses = []

    def receiver(name):
        return network.recv("--out", WORK / name, "--bind", f"{FLOATING}:31000", prefix=machines[name])

    def pay(body):
        connection = http.client.HTTPConnection("127.0.0.1", 8001)
        connection.request("POST", f"/v1/messages?to={active.address}&timeout=10", body, new_payment("127.0.0.1:8001"))
        statuses.append(connection.getresponse().status)

    def copies(name):
        return sum(it.read_bytes() == b"pay 100" for it in (WORK / name).glob("[0-9]*"))

    active = receiver("active")
    # After a second of quiet the sender would knock first, and the payment would not leave. So a
    # standby that is slow to start is started again.
    for _ in range(10):
        pay(b"earlier")
        if statuses[-1] != 200:
            unsure(f"the first payment got {statuses}")
        answered = time.time()
        standby = None if CONTROL else receiver("standby")
        time.sleep(0.1)
        if CONTROL or time.time() - answered < 0.6:
            break
        standby.kill()
        time.sleep(0.5)
    network.drop(f'iifname "{device}" meta l4proto udp')
    payer = Later(pay, b"pay 100")
    if not wait_for(lambda: copies("active"), 5):
        unsure("the active machine did not get the payment")
    active.kill()
    move_address()
    if CONTROL:
        receiver("standby")
    payer.join()
    if copies("standby"):
        fault(f"one POST, answered {statuses[-1]}, was saved by the active machine and again by the standby")
    held(f"the payment was saved once, and its sender got {statuses[-1]}")
