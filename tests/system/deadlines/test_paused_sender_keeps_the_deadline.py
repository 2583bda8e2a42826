"""A pause of the sending gateway does not move a deadline.

Sending gateways are paused for over 4 s, each at another instant of a POST whose deadline is 1 s off. No message may be
handed over later than 2 s past its deadline. Control: no pause.
"""

import time

from harness.applications import Application
from harness.clocks import Stoppable
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import fault, held, need

INSTANTS, ROUNDS = 40, 3


def test_paused_sender_keeps_the_deadline() -> None:
    start_network()
    application = Application()
    bob = Gateway("bob", application)
    senders = [Stoppable("alice") for _ in range(INSTANTS)]
    paused = in_time = 0
    for turn in range(ROUNDS):
        deadlines, posts = {}, []
        for sender in senders:
            sender.warm(bob)
        for readings, sender in enumerate(senders, 1 + turn * INSTANTS):
            connection, key = sender.connect(), f"round-{turn}-reading-{readings}"
            time.sleep(0.02)
            sender.stop_after(0 if CONTROL else readings)
            deadlines[key] = time.time() + 1
            connection.sendall(sender.request(bob, key, deadline=deadlines[key]))
            posts.append(Later(connection.recv, 4096))
        time.sleep(4.5)
        in_time += sum(it.key in deadlines for it in application.deliveries)
        paused += sum(sender.resume() for sender in senders)
        [post.result() for post in posts]
        time.sleep(1)
        late = {
            it.key: round(it.at - deadlines[it.key], 1)
            for it in application.deliveries
            if it.key in deadlines and it.at > deadlines[it.key] + 2
        }
        if late:
            fault(f"expected no delivery over 2 s past the deadline; {in_time} came in time, and so late (s): {late}")
    need(CONTROL or paused >= INSTANTS, f"only {paused} pauses took place")
    need(in_time, "every pause came before the message left; raise INSTANTS")
    held(f"{paused} pauses, {in_time} deliveries in time and none late")
