"""A ledger that takes a missing fingerprint for another does not have a booked payment called `rejected`.

It runs the manual's SQL, and reads a missing header as "". The payer's log is lost, so another gateway is asked with
DELETE: first while the SQL lacks its `nullif`s, and then as it is printed. Control: a missing fingerprint is NULL.
"""

import re
import sqlite3
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import quote

from harness.gateways import Gateway, start_network
from harness.setting import BIN, CONTROL, PORTS
from harness.timing import Later
from harness.verdict import judge

sql = {}
books = sqlite3.connect(":memory:", check_same_thread=False)


class Ledger(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"] or 0))
        values = {
            "member": self.headers["Tessa-From"].partition(",")[0],
            "key": self.headers["Idempotency-Key"],
            "deadline": self.headers["Tessa-Deadline"],
            "fingerprint": self.headers["Tessa-Fingerprint"] or (None if CONTROL else ""),
            "name": self.headers["Tessa-To"],
            "outcome": "acknowledged",
        }
        with books:
            books.execute(sql["INSERT"], values)
            books.execute(sql[self.command], values)
            (outcome,) = books.execute(sql["SELECT"], values).fetchone()
        self.send_response_only(204)
        self.send_header("Tessa-Outcome", outcome)
        self.end_headers()

    do_DELETE = do_POST


def check():
    manual = (BIN / "checkout" / "docs" / "reference" / "gateway.md").read_text()
    statements = re.sub(r"--.*", "", manual.split("```sql")[1].split("```")[0]).split(";")
    create, sql["INSERT"], sql["POST"], sql["DELETE"], select, _ = statements
    sql["SELECT"] = re.sub(r"nullif\((\S+), ''\)", r"\1", select)
    books.execute(create)
    Later(HTTPServer(("127.0.0.1", port := next(PORTS)), Ledger).serve_forever)
    alice, other, bob = Gateway("alice"), Gateway("alice"), Gateway("bob", port, ledger=True)
    alice.pay(bob, "payment", timeout=20)
    log = alice.log_id()
    alice.kill()
    other.declare_lost(log)
    path = f"/v1/messages/payment?to={quote(bob.address)}&wait="
    first = other.ask("DELETE", path + "3", {"Tessa-Log": log})
    sql["SELECT"] = select
    second = other.ask("DELETE", path + "40", {"Tessa-Log": log})
    is_true = first.outcome in ("unknown", "acknowledged") and second.outcome == "acknowledged"
    return not is_true, f"the payment is booked, and DELETE says {first}, and then {second}"


def test_void_without_a_fingerprint_rejects_nothing() -> None:
    start_network()
    judge(*check())
