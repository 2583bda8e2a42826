"""A payment is signed in a header, as Open Banking's are, and traced. So is its answer. All of that must arrive.

It must also outlast the outbox and restarts, and never be dropped in silence by the last release. Control: no headers.
"""

import time

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE
from harness.verdict import judge_faults, need

TRACED = {} if CONTROL else {"traceparent": "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"}
SIGNED = {} if CONTROL else {"x-jws-signature": "aGVhZA.." + "c2ln" * 900, "content-digest": "sha-256=:e30=:"} | TRACED


class Signing(Application):
    def reply(self, connection, status, body=b""):
        lines = "".join(f"{name}: {value}\r\n" for name, value in SIGNED.items())
        connection.sendall(f"HTTP/1.1 200 X\r\nContent-Type: text/plain\r\n{lines}Content-Length: 2\r\n\r\nok".encode())


def pay(payer, payee, key, headers, **terms):
    lines = ["Content-Length: 7", "X-Other: 1", *(f"{name}: {value}" for name, value in headers.items())]
    return payer.post(payee, key, headers=lines, **terms or {"timeout": 20})


def wrong_delivery(books, key, headers):
    it = books.got(key)
    came = it and ({name: it.headers[name] for name in [*SIGNED, "x-other"] if name in it.headers}, it.body)
    return came != (headers, b"pay 100") and f"{key} came as {str(came)[:300]}"


def wrong_answer(reply, headers):
    answer = reply.body.get("answer") or {}
    seen = answer.get("type"), answer.get("headers", {}), answer.get("body")
    return seen != ("text/plain", headers, "ok") and f"the answer of {reply} is {str(answer)[:300]}"


def test_signatures_and_traces_travel() -> None:
    start_network()
    books = Signing()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    faults = [wrong_answer(pay(alice, bob, "plain", SIGNED), SIGNED), wrong_delivery(books, "plain", SIGNED)]
    faults.append(wrong_answer(pay(alice, bob, "plain", {"x-jws-signature": "signed..anew"}), SIGNED))
    too_long = pay(alice, bob, "long", {"x-jws-signature": "a" * 5000})
    faults.append(too_long.status != 400 and f"a long signature gets {too_long}")
    bob.stop()
    target = alice.target(bob, deadline=time.time() + 3600, wait="0")
    with alice.connect() as connection:
        lines = SIGNED | alice.log_header() | {"Idempotency-Key": "stored", "Host": "localhost", "Content-Length": 7}
        head = "".join(f"{name}: {value}\r\n" for name, value in lines.items())
        connection.sendall(f"POST {target} HTTP/1.1\r\n{head}\r\npay 100".encode())
        need(b" 202 " in connection.recv(100), "it was not stored")
    alice.kill()
    alice.start()
    bob.start()
    faults.append(wrong_answer(alice.ask("GET", "/v1/messages/stored?wait=30"), SIGNED))
    faults += [wrong_delivery(books, "stored", SIGNED), wrong_answer(alice.ask("GET", "/v1/messages/plain"), SIGNED)]
    judge_faults(faults, "all arrived, both ways")


@pytest.mark.upgrade
def test_last_release_drops_no_signature_of_a_payment() -> None:
    start_network()
    old_books, books = Signing(), Signing()
    alice, bob, carol = Gateway("alice"), Gateway("bob", books), Gateway("carol", old_books, program=LAST_RELEASE)
    faults = [wrong_answer(pay(alice, carol, "traced", TRACED), {}), wrong_delivery(old_books, "traced", {})]
    signed = pay(alice, carol, "signed", SIGNED)
    faults.append(not CONTROL and (signed.outcome != "not_sent" or old_books.got("signed")) and f"signed: {signed}")
    faults.append(wrong_answer(pay(carol, bob, "from-old", {}), {}))
    judge_faults(faults, f"the signed payment is {signed}")
