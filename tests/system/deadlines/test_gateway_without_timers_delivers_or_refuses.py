"""A receiving gateway's allowance of pending signals is used up, so it can make no POSIX timer.

It must deliver, or else refuse with the cause and an alarm. Control: there is no such limit.
"""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge


def test_gateway_without_timers_delivers_or_refuses() -> None:
    start_network()
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application, start=False)
    bob.command = ["prlimit", "--sigpending=0"] * (not CONTROL) + bob.command
    bob.start()
    outcomes = [alice.post(bob, f"payment-{n}", timeout=2).outcome for n in range(3)]
    time.sleep(1)
    status, alarms = bob.health()
    words = f"the payments are {outcomes}, the application has {len(application.deliveries)}, and /health says {alarms}"
    if application.deliveries:
        judge(outcomes != ["acknowledged"] * 3, words)
    judge(outcomes != ["not_sent"] * 3 or status == 200 or "timer" not in alarms, words)
