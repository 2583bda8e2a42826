"""EP-2: a name has 16 healthy instances, a round trip of 340 ms away. `tessa send NAME FILE` gives each a sixteenth of its
5 s, which is less than one handshake, so every file is "not sent". By address, the same instances acknowledge.

In the control the name has two of those instances.
"""

import os

from harness.commands import run
from harness.lab import BOB, NORTH, Network
from harness.setting import CONTROL, TESSA, write
from harness.timing import wait_for
from harness.verdict import fault, held, unsure

COUNT, ONE_WAY_MS = int(os.environ.get("EP_INSTANCES", 16)), int(os.environ.get("EP_DELAY_MS", 168))
OPTIONS, NAME, TRIES = os.environ.get("EP_OPTIONS", "").split(), "payments@BANKDEFF", 4


def test_distant_name_with_many_instances_is_reached() -> None:
    network, file = Network(), write("payment", "pay 100")
    instances = [network.recv("--bind", f"{network.ip(BOB)}:{31100 + it}") for it in range(COUNT)]
    run(TESSA, "name", "give", "BANKDEFF", BOB, "--net", network.net(NORTH))
    addresses = [it.address for it in instances[: 2 if CONTROL else COUNT]]
    run(TESSA, "name", "publish", NAME, *addresses, "--ahead", "--net", network.net(BOB))
    wait_for(lambda: network.send(NAME, file).wait() == 0, 30, "a first payment by name")
    for link in 1, 2:
        network.degrade(f"{BOB}#{link}", f"delay_ms: {ONE_WAY_MS}")

    if any(network.send(it, file, *OPTIONS).wait() for it in (addresses[0], addresses[-1])):
        unsure("an instance does not answer at its address")
    sends = [network.send(NAME, file, *OPTIONS) for _ in range(TRIES)]
    if failed := [it for it in sends if it.wait()]:
        fault(f"{len(failed)} of {TRIES} sends to a name with {COUNT} healthy instances failed: {failed[0].said()}")
    held(f"{TRIES} sends by name were acknowledged")
