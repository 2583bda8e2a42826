"""An answer is not flagged `no_shared_path` where the policies do share a path, and its link is down (RC-1).

The payer has no policy. The receiver forbids core2, and the payer's link to core1 is cut. The receiver then
restarts, so that it has no paths in its cache. Control: no cut.
"""

import time
from pathlib import Path

from harness.applications import Application
from harness.domains import cut
from harness.firewall import heal
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need, say


def answer(delivery):
    delivery.answer = b"ACSC"
    return 200


def check():
    (policy := Path("policy.yaml").resolve()).write_text(f'acl: ["- {MEMBERS["core2"]}", "+"]\n')
    books = Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", books, policy=policy)
    need(alice.pay(bob, "first", timeout=20).body["answer"].get("body"), "the policies should share a path")
    if not CONTROL:
        cut(2)
    time.sleep(9)
    bob.stop()
    bob.start()
    wrong, until, n = {}, time.monotonic() + 8, 0
    while time.monotonic() < until:
        n += 1
        reply = alice.post(bob, key := f"payment-{n}")
        need(reply.outcome != ("not_sent" if books.has(key) else "acknowledged"), f"{key} is falsely {reply}")
        got = reply.body.get("answer") or {}
        if got.get("missing") == "no_shared_path":
            wrong[key] = got["reason"]
        time.sleep(0.5)
    if wrong:
        heal()
        time.sleep(5)
        say(f"5 s after the repair: {alice.ask('GET', f'/v1/messages/{min(wrong)}?wait=5').body['answer']}")
    need(len({it.key for it in books.deliveries}) == len(books.deliveries), "a payment was delivered twice")
    return bool(wrong), f"{len(wrong)} of {n} answers are put down to the policies {set(wrong.values()) or ''}"


def test_cut_link_is_not_blamed_on_policies() -> None:
    start_network()
    judge(*check())
