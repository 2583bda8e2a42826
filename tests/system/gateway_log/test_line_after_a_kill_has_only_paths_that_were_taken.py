"""A payer's audit line has the networks that its payment crossed, and no other, even if it is killed just after a failover (KN-18).

The link of its usual path is cut, its policy forbids that path, and each write of its log takes 3 s. It is killed as the payment arrives by the other
core. Control: no link is cut.
"""

import time

from harness.applications import Application
from harness.disks import slow_down
from harness.domains import cut
from harness.gateways import MEMBERS, Gateway, logged, start_network
from harness.setting import CONTROL, WORK, write
from harness.timing import Later, wait_for
from harness.verdict import judge, need


def line_of(log):
    (line,) = (it for it in logged(WORK / log) if it["key"] == "payment")
    return line


def test_line_after_a_kill_has_only_paths_that_were_taken() -> None:
    start_network()
    books = Application()
    policy = write("policy.yaml", "acl: ['+']")
    alice, bob = Gateway("alice", state=WORK / "payer", policy=policy), Gateway("bob", books, state=WORK / "payee")
    usual = [alice.pay(bob, f"earlier-{number}", timeout=20) for number in range(30)][-1].body["networks"]
    if not CONTROL:
        cut(2 if MEMBERS["core1"] in usual else 3)
        write("policy.yaml", f"acl: ['- {usual[1]}', '+']")
        alice.reload()
        time.sleep(1)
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
    listed = {network for it in line.get("paths", []) for network in it.split()[::2]}
    is_true = line["networks"] == crossed and (listed == set(crossed) or not listed and line.get("estimated"))
    judge(not is_true, f"it crossed {crossed}, and the line has {line}")
