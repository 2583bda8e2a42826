"""One gateway delivers payments and statements to two applications. Each gets its own, and is told the name.

The statements' application then hangs on a batch, which must hold up no payment. Control: it does not hang.
"""

import threading
from types import SimpleNamespace

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import Later, wait_for
from harness.verdict import judge_faults
from names.named import NAME, publish


def test_each_service_has_its_own_url() -> None:
    start_network()
    books, archive, statements = Application(), Application(), SimpleNamespace(address="statements@BANKDEFF")
    alice, bob = Gateway("alice"), Gateway("bob", start=False)
    for name, it in ("payments@BANKDEFF", books), ("statements@*", archive):
        bob.command += ["--deliver-to", f"{name}=http://127.0.0.1:{it.port}/in?v=1"]
    refusal = tessa(*bob.command[1:], "--ledger", "books", check=False).stdout
    bob.start()
    publish([bob], alice)
    tessa(f"name publish {statements.address} {bob.address} --ahead --net bob")
    wait_for(lambda: alice.ask("GET", f"/v1/names/{statements.address}").status == 200, 20, "the second name")
    alice.pay(NAME, "payment", timeout=20)
    alice.pay(statements, "statement", timeout=20)
    got = [[(it.key, it.headers["tessa-to"]) for it in each.deliveries] for each in (books, archive)]
    nameless = alice.post(bob, "nameless", timeout=20)

    archive.answer = lambda _: CONTROL and 204 or threading.Event().wait()
    for number in range(40):
        Later(alice.post, statements, f"batch-{number}", timeout=20)
    wait_for(lambda: len(archive.deliveries) > 10, 10, "the batch")
    beside = [alice.post(NAME, f"beside-{it}", timeout=20) for it in range(5)]
    faults = [
        "--one-ledger" not in refusal and f"two ledgers are taken for one: {refusal}",
        got != [[("payment", NAME.address)], [("statement", statements.address)]] and f"they got {got}",
        (nameless.outcome != "not_sent" or "no application" not in str(nameless)) and f"by address: {nameless}",
        *(f"beside the batch: {it}" for it in beside if it.status != 200 or it.took > 1),
    ]
    judge_faults(faults, f"each got its own; the slowest beside the batch took {max(it.took for it in beside):.2f} s")
