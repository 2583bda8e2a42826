"""Each kind of outcome gets a receipt or a reason, also after both gateways are killed. There is no control."""

import shutil
import time
from datetime import datetime
from hashlib import sha256
from pathlib import Path

import pytest

from applications.test_clients_keep_to_their_rights_and_keys import Client
from harness.applications import Application, example
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import BIN, LAST_RELEASE, PORTS, write
from harness.timing import wait
from harness.verdict import judge_faults, need
from receipts.proofs import is_not_refused, lacks, proof, receipt


def answer(delivery):
    delivery.answer = b"" if delivery.key == "silent" else b"answer to " + delivery.body
    return {"refused": 422, "settled": 500, "guessed": 500}.get(delivery.key, 200)


def test_receipt_says_what_both_logs_know() -> None:
    start_network()
    books = Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", books, state=Path("bobs-log"))
    headers = ["Content-Length: 7", "Content-Type: text/plain", "X-Jws-Signature: e30..c2ln"]
    alice.pay(bob, "paid", timeout=20, headers=headers)
    alice.pay(bob, "silent", timeout=20)
    need(alice.post(bob, "refused", timeout=20).outcome == "rejected", "no rejection")
    for key in "settled", "guessed":
        wait(f"an unknown {key}", lambda: alice.post(bob, key, deadline=time.time() + 2).status and books.has(key))
    tessa(f"gateway settle --at 127.0.0.1:{bob.port} --from {MEMBERS['alice']} settled acknowledged")
    need(alice.outcome("settled", 20) == "acknowledged", "the payer has not learnt the operator's word")
    faults = [is_not_refused("an open key", receipt(alice, "guessed"), 409, "it is unknown")]
    tessa(f"gateway settle --at 127.0.0.1:{alice.port} guessed acknowledged")
    need(alice.void("voided", 20) == "not_sent", "no void")
    second = Gateway("alice")
    need(second.post(bob, "paid", b"pay 999", 20).status == 422, "no conflict")

    whole = f"--trc carol/certs --body {write('body', 'pay 100')} --answer {write('answer', 'answer to pay 100')}"
    for _ in range(2):
        paid = receipt(alice, "paid")
        faults += [
            lacks("paid", paid, f"{whole} --type text/plain", key="paid", by_operator=False),
            lacks("its members", paid, payer=MEMBERS["alice"], payee=MEMBERS["bob"]),
            lacks("its body", paid, body_sha256=sha256(b"pay 100").hexdigest()),
            lacks("refused", receipt(alice, "refused"), whole, outcome="rejected"),
            lacks("silent", receipt(alice, "silent"), answer_sha256=None),
            lacks("settled", receipt(alice, "settled"), by_operator=True),
            is_not_refused("the payer's own word", receipt(alice, "guessed"), 409, "no verdict"),
            is_not_refused("a void", receipt(alice, "voided"), 409, "it is not_sent"),
            is_not_refused("a conflict", receipt(second, "paid"), 409, "another message"),
            is_not_refused("a new key", receipt(alice, "new"), 404, ""),
            is_not_refused("another member", receipt(alice, "paid", f"to={alice.address}"), 400, "of the payee"),
        ]
        for it in alice, bob:
            it.kill()
            it.start()
    for other in "--body answer", "--body body --type text/xml", "--answer body":
        faults += [proof(paid[1], f"--trc carol/certs {other}").get("exit") != 1 and f"it is good with {other}"]
    faults += [len(books.deliveries) != 5 and f"the application got {[it.key for it in books.deliveries]}"]

    bob.kill()
    faults += [is_not_refused("a dead payee", receipt(alice, "paid", "timeout=1"), 502, bob.address)]
    moved = Gateway("bob", state=Path("bobs-log"))
    faults += [lacks("a payee that has moved", receipt(alice, "paid", f"timeout=20&to={moved.address}"))]
    moved.stop()
    shutil.rmtree("bobs-log")
    bob.command += ["--new-log"]
    bob.start()
    faults += [is_not_refused("a lost log", receipt(alice, "paid"), 409, "does not have the key")]
    judge_faults(faults, "each had its receipt or its reason")


def test_receipt_has_a_time_of_arrival_only_where_the_log_decides() -> None:
    """A ledger may have booked another try than the one that this gateway took."""
    start_network()
    port = next(PORTS)
    example("python", "init", "books")
    example("python", "receive", f"127.0.0.1:{port}", "books")
    alice, plain, ledger = Gateway("alice"), Gateway("bob", Application()), Gateway("carol", port, ledger=True)
    began, payment = time.time(), (BIN / "checkout/examples/payment-0001.xml").read_bytes()
    alice.pay(plain, "logged", timeout=20)
    ended = time.time()
    alice.pay(ledger, "booked", body=payment, timeout=20)
    at = datetime.fromisoformat(proof(receipt(alice, "logged")[1])["received_at"]).timestamp()
    faults = [not began <= at <= ended and f"it came at {at}, and not between {began} and {ended}"]
    judge_faults([*faults, lacks("booked", receipt(alice, "booked"), received_at=None)], "only the log's has one")


def test_client_gets_receipts_for_its_own_keys() -> None:
    start_network()
    alice, bob = Gateway("alice", start=False), Gateway("bob", Application())
    payer, other, desk = (Client(alice, it) for it in ("payer", "other", "desk"))
    text = "".join(f"{it}: {{token_file: {it}.token, pays: ['*']}}\n" for it in ("payer", "other"))
    alice.command += ["--clients", str(write("clients.yaml", text + "desk: {token_file: desk.token, operates: true}"))]
    alice.start()
    need(payer.pay(bob, "paid").status == 200, "no payment")
    path = "/v1/receipts/paid?timeout=20"
    told = [it.ask("GET", path).status for it in (payer, desk, other, Client(alice, "stranger"))]
    told += [it.ask("GET", f"{path}&to={bob.address}").status for it in (payer, desk)]
    told += [payer.ask("GET", path, **{"Tessa-Log": bob.log_id()}).status]
    judge_faults(told != [200, 200, 403, 401, 200, 403, 421] and f"they got {told}", "each kept to its own")


@pytest.mark.upgrade
def test_last_release_signs_once_it_is_upgraded() -> None:
    start_network()
    books = Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", books, program=LAST_RELEASE)
    alice.pay(bob, "paid", timeout=20)
    faults = [is_not_refused("before", receipt(alice, "paid"), 409, "it runs 0.4")]
    bob.stop()
    bob.command[0] = alice.command[0]
    bob.start()
    faults += [lacks("after", receipt(alice, "paid"), answer_sha256=sha256(b"answer to pay 100").hexdigest())]
    faults += [len(books.deliveries) != 1 and "the application has seen more than the payment"]
    judge_faults(faults, "it said why not, and then signed")
