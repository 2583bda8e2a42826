"""An acknowledged key stays so while its late answer and a later deadline are being logged.

Its answer is missing until the receiver's policy is lifted. Syncs then take 20 ms. One GET fetches the answer, amid
others and repeats with far deadlines. Control: no repeats.
"""

import time

from harness.applications import Application
from harness.disks import slow_down
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, write
from harness.timing import Later, tally, wait
from harness.verdict import judge, need


def answer(delivery):
    delivery.answer = b"ACSC"
    return 200


def test_verdict_stays_while_its_answer_is_logged() -> None:
    start_network()
    own, other = (write(f"{it}.yaml", f"acl: ['- {MEMBERS[it]}', '+']") for it in ("core1", "core2"))
    alice, bob = Gateway("alice", policy=own), Gateway("bob", Application(answer), policy=other)
    keys, told = "abcdefghijklmnopqrst", []
    for key in keys:
        need("missing" in alice.pay(bob, key, timeout=20).body["answer"], "the answer came")
    other.write_text("acl: ['+']")
    bob.reload()
    wait("the reload", lambda: "body" in alice.pay(bob, f"new-{time.time()}").body["answer"])
    slow_down(alice.process.pid, "fsync,fdatasync", 0.02)
    for key in keys:
        for turn in range(30):
            if not CONTROL:
                Later(alice.post, bob, key, deadline=time.time() + 3600)
            told.append(Later(alice.outcome, key, wait=5 * (turn == 0)))
            time.sleep(0.003)
    outcomes = [it.result() for it in told]
    judge("unknown" in outcomes, f"the GETs say {tally(outcomes)}")
