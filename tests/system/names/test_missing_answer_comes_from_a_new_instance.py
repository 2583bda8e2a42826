"""An answer that "may still come" never does once its name's instance is replaced, though the ledger has it.

The answer misses its payer because the link that both policies allow is cut. The link is repaired. The member publishes
a new instance of the same ledger, and stops the old, as docs/names.md says. Control: the new one was listed from the start.
"""

import time
from pathlib import Path

from harness.domains import cut
from harness.firewall import heal
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, need
from names.ledgers import Door, Ledger, republish
from names.named import NAME, publish


def check():
    (policy := Path("policy.yaml").resolve()).write_text(f'acl: ["- {MEMBERS["core2"]}", "+"]\n')
    ledger, alice, keys = Ledger(), Gateway("alice"), (f"key-{n}" for n in range(10_000))
    old, new = (Gateway("bob", Door(ledger), ledger=True, policy=policy) for _ in range(2))
    publish([old, new][: 1 + CONTROL], alice)
    alice.warm(old)
    cut(2)
    time.sleep(3)
    reply = next(it for it in (alice.pay(NAME, key).body for key in keys) if it["to"] == old.address)
    need(reply["answer"].get("missing") in ("undelivered", "no_shared_path"), f"it should be missing: {reply}")
    heal()
    republish(alice, [new])
    old.stop()
    need(
        wait_for(lambda: "body" in alice.pay(NAME, next(keys)).body["answer"], 40, gap=0.5), "answers should pass again"
    )
    key = reply["key"]
    answers = [alice.ask("GET", f"/v1/messages/{key}"), alice.post(NAME, key), alice.post(new, key)]
    return all(
        "body" not in it.body["answer"] for it in answers
    ), f"after a GET and two repeats: {answers[-1].body['answer']}"


def test_missing_answer_comes_from_a_new_instance() -> None:
    start_network()
    judge(*check())
