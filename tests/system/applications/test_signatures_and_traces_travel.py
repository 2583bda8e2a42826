"""A payment is signed in a header, as Open Banking's are, and traced. So is its answer. All of that must arrive.

It must also outlast the outbox and restarts, and never be dropped in silence by the last release. Control: no headers.
"""

import http.client
import time
from contextlib import closing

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


def store(payer, payee, key, headers, hours=1):
    """Returns the status."""
    with closing(http.client.HTTPConnection("127.0.0.1", payer.port)) as connection:
        target = payer.target(payee, deadline=time.time() + 3600 * hours, wait="0")
        connection.request("POST", target, b"pay 100", headers | payer.log_header() | {"Idempotency-Key": key})
        return connection.getresponse().status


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
    need(store(alice, bob, "stored", SIGNED) == store(alice, bob, "unsigned", {}) == 202, "they were not stored")
    repeats = store(alice, bob, "stored", {}, hours=2), store(alice, bob, "unsigned", SIGNED)
    faults.append(not CONTROL and repeats != (500, 500) and f"repeats that drop or add a signature get {repeats}")
    alice.kill()
    alice.start()
    bob.start()
    faults.append(wrong_answer(alice.ask("GET", "/v1/messages/stored?wait=30"), SIGNED))
    faults += [wrong_delivery(books, "stored", SIGNED), wrong_answer(alice.ask("GET", "/v1/messages/plain"), SIGNED)]
    judge_faults(faults, "all arrived, both ways")


@pytest.mark.upgrade("7ac72b3e")
def test_last_release_drops_no_signature_of_a_payment() -> None:
    start_network()
    old_books, books = Signing(), Signing()
    alice, bob, carol = Gateway("alice"), Gateway("bob", books), Gateway("carol", old_books, program=LAST_RELEASE)
    faults = [wrong_answer(pay(alice, carol, "traced", TRACED), {}), wrong_delivery(old_books, "traced", {})]
    signed = pay(alice, carol, "signed", SIGNED)
    faults.append(not CONTROL and (signed.outcome != "not_sent" or old_books.got("signed")) and f"signed: {signed}")
    for number in range(200):
        store(alice, carol, f"waiting-{number}", SIGNED)
    store(alice, carol, "behind", {})
    faults.append(alice.outcome("behind", 15) != "acknowledged" and "signed messages hold up one that is not")
    faults.append(wrong_answer(pay(carol, bob, "from-old", {}), {}))
    judge_faults(faults, f"the signed payment is {signed}")
