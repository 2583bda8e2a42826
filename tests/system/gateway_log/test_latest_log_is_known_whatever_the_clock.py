"""The log that --new-log began counts as the later one, although the first was begun under a fast clock.

That clock was two hours ahead, and has been set right. Control: it was right all along.
"""

import subprocess

from harness.applications import Application
from harness.clocks import Hook
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge

STATE = ["--state", str(WORK / "log")]


def restart(options):
    """Returns the gateway, and whether it has started."""
    start_network()
    alice, clock = Gateway("alice", start=False), Hook("fast", "if (clock == CLOCK_REALTIME) time->tv_sec += *dial;")
    clock.set(0 if CONTROL else 7200)
    alice.start(clock.env)
    alice.stop()
    first, alice.command = alice.command, [*alice.command, *STATE, "--new-log"]
    alice.start()
    alice.pay(Gateway("bob", Application()), "paid", timeout=20)
    alice.stop()
    alice.launch(*first, *options, stdout=subprocess.PIPE, stderr=alice.log)
    return alice, bool(alice.process.stdout.readline())


def test_gateway_restarts_on_the_new_log() -> None:
    alice, has_started = restart(STATE)
    judge(not has_started, alice.log.read_text().splitlines()[-1])


def test_replaced_log_is_not_taken() -> None:
    alice, has_started = restart([])
    outcome = alice.void("paid") if has_started else "not asked for"
    judge(outcome == "not_sent", f"the paid key is {outcome}")
