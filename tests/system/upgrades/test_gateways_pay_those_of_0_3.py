"""A gateway of release 0.3 and one of this release pay each other, and then the first is upgraded after a crash."""

import asyncio
import time

import pytest

from harness.applications import Application, example
from harness.bank import Bank
from harness.gateways import Gateway, audit_lines, start_network
from harness.payer import Payer, for_each, numbered
from harness.setting import BIN, TESSA, WORK
from harness.timing import Later, wait_for
from harness.verdict import judge, need

OLD = str(BIN / "tessa-0.3")


def answer(delivery):
    time.sleep(60 if delivery.key == "hang" else 0)
    delivery.answer = bytes(2000)
    return int(delivery.key) if delivery.key.isdigit() else 200


@pytest.mark.needs_release("0.3")
def test_gateways_pay_those_of_0_3() -> None:
    start_network()
    olds, news, bank, audit = Application(answer), Application(answer), Bank(ledger=True), WORK / "audit"
    old, new = Gateway("alice", olds, audit=audit, program=OLD), Gateway("bob", news)
    with_ledger, faults = Gateway("bob", bank.port, ledger=True), []

    def expect(what, got, right):
        faults.extend([f"{what}: {got}, and not {right}"] * (got != right))

    for sender, receiver, application in (old, new, news), (new, old, olds):
        bodies = {f"payment-{n}": bytes([n]) * (n * 97 if n else 4 << 20) for n in range(200)}
        outcomes = {sender.post(receiver, key, body, timeout=20).outcome for key, body in bodies.items()}
        expect("outcomes", outcomes, {"acknowledged"})
        expect("bodies are whole", [(it.key, it.body) for it in application.deliveries] == list(bodies.items()), True)
        expect("senders", {it.headers["tessa-from"] for it in application.deliveries}, {sender.address})
        expect("a 500", sender.post(receiver, "500", timeout=1).outcome, "unknown")
    expect("a 429 to 0.3", old.post(new, "429", timeout=1).outcome, "not_sent")
    expect("a repeat to 0.3", new.post(old, "payment-1", bytes([1]) * 97).outcome, "acknowledged")
    expect(
        "voids of what 0.3 has", [new.void(key, wait=1) for key in ("payment-1", "500")], ["acknowledged", "unknown"]
    )
    expect("deliveries at 0.3", len(olds.deliveries), 201)
    expect("repeats to a ledger", {old.post(with_ledger, "twice").outcome for _ in range(2)}, {"acknowledged"})
    expect("the ledger's flaws", bank.flaws({"twice": [("acknowledged", "")]}), [])

    # It comes back to a stored chain, whose sender has crashed meanwhile.
    old.stop()
    chain, payer = numbered(20, "stored"), Payer(new, old)
    terms = {"deadline": time.time() + 3600, "priority": "bulk", "wait": 0}
    leads = dict(zip(chain, ["", *chain], strict=False))
    asyncio.run(for_each(chain, lambda key: payer.post(key, after=leads[key], **terms)))
    time.sleep(3)
    new.kill()
    new.start()
    old.start()
    expect("the chain's end", new.outcome(chain[-1], wait=30), "acknowledged")
    expect("the chain at 0.3", [it.key for it in olds.deliveries[201:]], chain)

    # Its repeats would pay twice there.
    sample = BIN / "checkout" / "examples" / "payment-0001.xml"
    for language in "python", "java":
        payer = example(language, "pay", f"127.0.0.1:{old.port}", new.address, sample)
        expect(f"the {language} payer at 0.3", (payer.wait(), news.got("payment-0001")), (1, None))

    Later(old.post, new, "hang", timeout=30)
    need(wait_for(lambda: news.got("hang"), 10), "the last payment did not arrive")
    before = [it["id"] for it in audit_lines(audit)]
    old.kill()
    old.command[0] = TESSA
    old.start()
    expect(
        "after the upgrade", [old.post(new, "upgraded").outcome, new.post(old, "back").outcome], ["acknowledged"] * 2
    )
    # The new log knows nothing of what 0.3 was given, so it must not be asked.
    expect("what was in doubt", new.void("500", wait=3), "unknown")
    old.stop()
    lines = audit_lines(audit)
    expect("earlier lines are kept", [it["id"] for it in lines[: len(before)]] == before, True)
    added = sorted((it["key"], it["outcome"]) for it in lines[len(before) :])
    expect("added lines", added, [("back", "acknowledged"), ("hang", "unknown"), ("upgraded", "acknowledged")])
    judge(bool(faults), "; ".join(faults) or "200 payments passed each way, and the audit file is whole")
