"""A payer's audit line has the networks that its payment crossed, even if it is killed just after a failover.

The link of its usual path is cut, and each write of its log takes 3 s. It is killed as the payment arrives by the other
core. Control: no link is cut.
"""

import pytest

from harness.applications import Application
from harness.disks import slow_down
from harness.domains import cut
from harness.gateways import MEMBERS, Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.timing import Later, wait_for
from harness.verdict import Fault, judge, need


def line_of(log):
    (line,) = (it for it in logged(WORK / log) if it["key"] == "payment")
    return line


@pytest.mark.xfail(raises=Fault, reason="KN-18: a path that is taken within one commit of a crash is not logged")
def test_kill_just_after_a_failover_keeps_its_path() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice", state=WORK / "payer"), Gateway("bob", books, state=WORK / "payee")
    usual = [alice.pay(bob, f"earlier-{number}", timeout=20) for number in range(30)][-1].body["networks"]
    if not CONTROL:
        cut(2 if MEMBERS["core1"] in usual else 3)
    tracer = slow_down(alice.process.pid, "pwrite64", 3)
    Later(alice.post, bob, "payment", timeout=50)
    wait_for(lambda: books.has("payment"), 50, "the payment")
    alice.signal("KILL")
    tracer.kill()
    alice.wait()
    alice.start()
    need(alice.outcome("payment", 30) == "acknowledged", "it was not acknowledged")
    need(sum(it.key == "payment" for it in books.deliveries) == 1, "it was paid twice")
    line, crossed = line_of("payer"), line_of("payee")["networks"]
    has_path = set(crossed) <= {network for it in line.get("paths", []) for network in it.split()[::2]}
    need(has_path or line.get("estimated"), f"a wrong line is not marked as an estimate: {line}")
    judge(not has_path, f"it crossed {crossed}, and the line has {line}")
