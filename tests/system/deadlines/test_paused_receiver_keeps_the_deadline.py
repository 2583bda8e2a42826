"""A pause of the receiving gateway does not move a deadline.

Receiving gateways are paused for over 4 s, each at another instant of a delivery with timeout=20. Tessa-Deadline must
stay under 2 s past the sender's deadline. Control: no pause.
"""

import time

from harness.applications import Application
from harness.clocks import Stoppable
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import fault, held, need

INSTANTS, ROUNDS, TIMEOUT = 40, 4, 20


def test_paused_receiver_keeps_the_deadline() -> None:
    start_network()
    application = Application()
    alice = Gateway("alice")
    receivers = [Stoppable("bob", application) for _ in range(INSTANTS)]
    paused = 0
    for turn in range(ROUNDS):
        deadlines, posts = {}, []
        for receiver in receivers:
            alice.warm(receiver)
        for readings, receiver in enumerate(receivers, 1 + turn * INSTANTS):
            connection, key = alice.connect(), f"round-{turn}-reading-{readings}"
            time.sleep(0.02)
            receiver.stop_after(0 if CONTROL else readings)
            connection.sendall(alice.request(receiver, key, timeout=TIMEOUT))
            deadlines[key] = time.time() + TIMEOUT
            posts.append(Later(connection.recv, 4096))
        time.sleep(4.5)
        paused += sum(receiver.resume() for receiver in receivers)
        [post.result() for post in posts]
        moved = {
            it.key: round(it.deadline - deadlines[it.key], 1)
            for it in application.deliveries
            if it.key in deadlines and it.deadline > deadlines[it.key] + 2
        }
        if moved:
            fault(f"expected Tessa-Deadline under 2 s past the sender's; seconds past it: {moved}")
    need(CONTROL or paused >= INSTANTS, f"only {paused} pauses took place")
    held(f"{paused} pauses and {len(application.deliveries)} deliveries, each with a true Tessa-Deadline")
