"""Tunnels whose policies are reloaded during an outage of 6 s keep their connections.

The new policy forbids only a network that does not exist. Control: the same SIGHUPs find it unchanged.
"""

import time
from threading import Thread

from harness.lab import ALICE, ALLOW_ALL, Network, avoiding
from harness.setting import CONTROL, write
from harness.tcp import dial, read_to_end, server
from harness.timing import sleep_until
from harness.verdict import fault, held, unsure

COUNT, OUTAGE = 12, 6


def feed(connection):
    while True:
        connection.sendall(bytes(200))
        time.sleep(0.05)


def test_reload_during_a_short_outage_resets_nothing() -> None:
    network, port, policy = Network(), server(feed), write("alice.yaml", ALLOW_ALL)
    tunnels = [
        network.connect(network.serve(port, bind=31100 + it), "--policy", policy, bind=31200 + it)
        for it in range(COUNT)
    ]
    readers = [Thread(target=read_to_end, args=(dial(it), 60), daemon=True) for it in tunnels]
    for reader in readers:
        reader.start()
    time.sleep(2)
    if not all(it.is_alive() for it in readers):
        unsure("a connection ended early")

    cut, began = network.cut_off(ALICE), time.monotonic()
    time.sleep(1)
    policy.write_text(ALLOW_ALL if CONTROL else avoiding("1-ff00:0:999"))
    for tunnel in tunnels:
        tunnel.reload()
        time.sleep(0.2)
    sleep_until(began + OUTAGE)
    network.heal(cut)
    time.sleep(10)
    if ended := [tunnel.errors() for tunnel, reader in zip(tunnels, readers, strict=True) if not reader.is_alive()]:
        fault(f"{len(ended)} of {COUNT} tunnels reset their connections after an outage of {OUTAGE} s: {ended[0]}")
    held(f"{COUNT} tunnels outlasted an outage of {OUTAGE} s")
