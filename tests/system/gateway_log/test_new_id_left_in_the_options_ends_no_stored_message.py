"""A restart with --new-id still among the options does not end the messages that were stored since the restore.

Under the systemd unit, the option can only be given in the file that every restart reads. A log is moved and started
with it. A message is stored, and the gateway is killed and started as the unit would. It may refuse that start.
Control: the option is taken out first.
"""

import time

from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import comes_true
from harness.verdict import Unsure, judge, need


def test_new_id_left_in_the_options_ends_no_stored_message() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice", state=WORK / "log"), Gateway("bob", books)
    alice.warm(bob)
    alice.stop()
    bob.stop()
    shell("mv log old && cp -r old log")
    alice.command.append("--new-id")
    alice.start()
    headers = {"Idempotency-Key": "statement", "Content-Length": "0"}
    reply = alice.ask("POST", alice.target(bob, deadline=time.time() + 3600, wait="0"), headers)
    need(reply.body.get("stored"), f"the message was not stored: {reply}")

    alice.kill()
    if CONTROL:
        alice.command.remove("--new-id")
    try:
        alice.start()
    except Unsure:
        alice.command.remove("--new-id")
        alice.start()
    bob.start()
    has_come = comes_true(20, lambda: books.has("statement"))
    judge(not has_come, f"the message is {alice.outcome('statement')}, and /health says {alice.health()}")
