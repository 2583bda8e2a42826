"""A gateway of the last release and one of this release pay each other. Then the first is upgraded after a crash.

Control: both run this release.
"""

import asyncio
import time

import pytest

from harness.applications import Application
from harness.bank import Bank
from harness.gateways import Gateway, logged, start_network
from harness.payer import Payer, for_each, numbered
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.timing import Later, wait_for
from harness.verdict import judge_faults, need

OLD = TESSA if CONTROL else LAST_RELEASE


def answer(delivery):
    time.sleep(60 if delivery.key == "hang" else 0)
    delivery.answer = bytes(2000)
    return int(delivery.key) if delivery.key.isdigit() else 200


@pytest.mark.long
@pytest.mark.upgrade
def test_gateways_pay_those_of_the_last_release() -> None:
    start_network()
    olds, news, state, faults = Application(answer), Application(answer), WORK / "log", []
    old, new = Gateway("alice", olds, state=state, program=OLD), Gateway("bob", news)

    def expect(what, got, right):
        faults.extend([f"{what}: {got}, and not {right}"] * (got != right))

    for sender, receiver, application, member in (old, new, news, "bob"), (new, old, olds, "alice"):
        bodies = {f"payment-{n}": bytes([n]) * (n * 97 if n else 4 << 20) for n in range(200)}
        replies = [sender.post(receiver, key, body, timeout=20) for key, body in bodies.items()]
        expect("outcomes", {it.outcome for it in replies}, {"acknowledged"})
        expect("every reply has its answer", all(it.body.get("answer") for it in replies), True)
        expect("a repeat", sender.post(receiver, "payment-1", bodies["payment-1"]).outcome, "acknowledged")
        expect("bodies are whole", [(it.key, it.body) for it in application.deliveries] == list(bodies.items()), True)
        expect("senders", {it.headers["tessa-from"] for it in application.deliveries}, {sender.address})
        for key, outcome in ("500", "unknown"), ("429", "not_sent"), ("422", "rejected"):
            sender.post(receiver, key, timeout=1)
            expect(f"a {key} at {member}", sender.outcome(key, wait=3), outcome)
        expect("voids", [sender.void(key, wait=1) for key in ("payment-1", "500")], ["acknowledged", "unknown"])

        bank = Bank(ledger=True)
        ledger = Gateway(member, bank.port, state=WORK / f"{member}-ledger", ledger=True, program=receiver.command[0])
        expect("repeats to a ledger", {sender.post(ledger, "twice").outcome for _ in range(2)}, {"acknowledged"})
        expect("the ledger's flaws", bank.flaws({"twice": [("acknowledged", "")]}), [])

    # It comes back to a stored chain, whose sender has crashed meanwhile.
    old.stop()
    chain, payer, delivered = numbered(20, "stored"), Payer(new, old), len(olds.deliveries)
    terms = {"deadline": time.time() + 3600, "priority": "bulk", "wait": 0}
    leads = dict(zip(chain, ["", *chain], strict=False))
    asyncio.run(for_each(chain, lambda key: payer.post(key, after=leads[key], **terms)))
    time.sleep(3)
    new.kill()
    new.start()
    old.start()
    expect("the chain's end", new.outcome(chain[-1], wait=30), "acknowledged")
    expect("the chain", [it.key for it in olds.deliveries[delivered:]], chain)

    Later(old.post, new, "hang", timeout=30)
    need(wait_for(lambda: news.got("hang"), 10), "the last payment did not arrive")
    old.kill()
    before = {(it["id"], it["outcome"]) for it in logged(state, OLD) if it["outcome"] != "unknown"}
    need(len(before) > 400, "the audit record is short")
    old.command[0] = TESSA
    old.start()
    outcomes = [old.post(new, "upgraded", timeout=20).outcome, new.post(old, "back", timeout=20).outcome]
    expect("after the upgrade", outcomes, ["acknowledged"] * 2)
    expect("what was in doubt", [new.void("500", wait=1), old.void("hang", wait=1)], ["unknown"] * 2)
    old.stop()
    lines = [((it["id"], it["outcome"]), it["key"]) for it in logged(state)]
    expect("audit lines that are gone", before - {line for line, _ in lines}, set())
    added = sorted((key, line[1]) for line, key in lines if line not in before and key != "500")
    expect("added lines", added, [("back", "acknowledged"), ("hang", "unknown"), ("upgraded", "acknowledged")])
    judge_faults(faults, "200 payments passed each way, and the audit record is whole")
