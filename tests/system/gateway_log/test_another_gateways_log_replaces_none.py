"""A gateway starts on its own log, although a younger gateway has had the same --listen.

Each has its own --bind and --state. The younger is retired, and the older takes over the port that its clients use.
Control: the older keeps its port.
"""

import subprocess

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge


def test_gateway_takes_over_the_port_of_a_retired_one() -> None:
    start_network()
    older, younger = Gateway("alice", state=WORK / "older"), Gateway("alice", state=WORK / "younger")
    older.pay(Gateway("bob", Application()), "paid", timeout=20)
    younger.stop()
    older.stop()
    if not CONTROL:
        older.port = younger.port
        older.command[older.command.index("--listen") + 1] = f"127.0.0.1:{older.port}"
    older.launch(*older.command, stdout=subprocess.PIPE, stderr=older.log)
    has_started = older.process.stdout.readline()
    judge(not has_started or older.outcome("paid") != "acknowledged", older.log.read_text().splitlines()[-1])
