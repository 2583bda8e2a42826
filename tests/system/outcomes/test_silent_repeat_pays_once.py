"""A client that POSTs again by itself, as libcurl does when its kept connection dies, pays once.

One run of curl, under another name, makes two payments through a relay, which drops the reply to the second. Control:
curl goes by its own name.
"""

import subprocess

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS
from harness.tcp import relay
from harness.verdict import judge, need


def test_silent_repeat_pays_once() -> None:
    start_network()
    application, port, dropped = Application(), next(PORTS), []
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")

    def loses(reply):
        if is_lost := bool(application.got("second")) and not dropped:
            dropped.append(reply)
        return is_lost

    relay(port, alice.connect, loses)
    options = [] if CONTROL else ["--user-agent", "treasury/1.0"]
    post = [*options, "-s", "--noproxy", "*", "-m", "20", "-o", "/dev/null", "-w", "%{http_code} ", "-d", "pay 100"]
    post += ["-H", f"Tessa-Log: {alice.log_id()}"]
    post.append(f"http://127.0.0.1:{port}{alice.target(bob)}")
    command = ["curl", "-H", "Idempotency-Key: first", *post, "--next", "-H", "Idempotency-Key: second", *post]
    statuses = subprocess.run(command, capture_output=True, text=True).stdout.split()
    need(application.got("second") and dropped, f"the second payment was not made: {statuses}")
    count = [it.key for it in application.deliveries].count("second")
    judge(count > 1, f"curl showed {statuses}, and the application has {count} of the second payment")
