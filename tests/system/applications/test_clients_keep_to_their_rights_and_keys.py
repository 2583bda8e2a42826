"""Three clients share a gateway, with the manual's file. Each may do only what that says, and has only its own keys.

That holds across a restart, and the audit names them. Control: only what is allowed is tried.
"""

import re
import time
from pathlib import Path
from types import SimpleNamespace

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, logged, start_network
from harness.setting import BIN, CONTROL, write
from harness.timing import Later, tally, wait, wait_for
from harness.tls import Certificate, Door
from harness.verdict import judge, judge_faults
from names.named import NAME, publish


class Client:
    def __init__(self, gateway, name):
        self.gateway, self.headers = gateway, {"Authorization": f"Bearer {name}-has-a-secret-token"}
        write(f"{name}.token", f"{name}-has-a-secret-token")

    def ask(self, method, path, **headers):
        log = self.gateway.ask("GET", "/v1/log", self.headers).body.get("log", "")
        headers = self.headers | {"Tessa-Log": log, "Content-Length": "0"} | headers
        return self.gateway.ask(method, path, headers, names_log=False)

    def pay(self, to, key, **terms):
        return self.ask("POST", self.gateway.target(to, **terms or {"timeout": 20}), **{"Idempotency-Key": key})

    def keys(self):
        """The open ones, and those with an outcome."""
        lists = (self.ask("GET", f"/v1/{it}").body[it] for it in ("messages", "outcomes"))
        return [sorted({it["key"] for it in each}) for each in lists]


def test_clients_keep_to_their_rights_and_keys() -> None:
    start_network()
    books, statements = Application(), SimpleNamespace(address="statements@BANKDEFF")
    alice, bob, nobody = Gateway("alice"), Gateway("bob", books), Gateway("bob", start=False)
    publish([bob], alice)
    tessa(f"name publish {statements.address} {bob.address} --ahead --net bob")
    wait_for(lambda: alice.ask("GET", f"/v1/names/{statements.address}").status == 200, 20, "the second name")
    alice.pay(NAME, "earlier", body=b"", timeout=20)
    alice.stop()
    manual = (BIN / "checkout/docs/reference/gateway.md").read_text()
    text = re.search(r"```yaml\n(payments:.*?)```", manual, re.DOTALL)[1].replace("2-ff00:0:211", MEMBERS["bob"])
    file = write("clients.yaml", text.replace("certificate: desk.bank.example", "token_file: desk.token"))
    payer, clerk, desk = (Client(alice, it) for it in ("payments", "statements", "desk"))
    alice.command += ["--clients", str(file)]
    alice.start()
    far, faults = {"deadline": time.time() + 3600, "wait": "0"}, []

    def expect(what, reply, status):
        faults.append(reply.status != status and f"{what}: {reply}")

    expect("a payment", payer.pay(NAME, "paid"), 200)
    expect("a statement", clerk.pay(statements, "statement"), 200)
    expect("a stored payment", payer.pay(nobody, "stored", **far), 202)
    for _ in range(2):
        for what, reply, status in [
            ("a repeat", payer.pay(NAME, "paid"), 200),
            ("a repeat of a key from before", payer.pay(NAME, "earlier"), 200),
            ("the operator's look", desk.ask("GET", "/v1/messages/paid"), 200),
            ("the operator's page", desk.ask("GET", "/status"), 200),
        ] + (
            []
            if CONTROL
            else [
                ("the clerk's payment", clerk.pay(NAME, "theft"), 403),
                ("its payment by address", clerk.pay(bob, "theft"), 403),
                ("its look at a payment", clerk.ask("GET", "/v1/messages/paid"), 403),
                ("its look at one from before", clerk.ask("GET", "/v1/messages/earlier"), 403),
                ("its void", clerk.ask("DELETE", "/v1/messages/stored"), 403),
                ("its repeat of a payment", clerk.pay(NAME, "paid"), 500),
                ("its look at the status", clerk.ask("GET", "/status"), 403),
                ("the same message under the clerk's key", payer.pay(statements, "statement"), 500),
                ("a void of the clerk's key", payer.ask("DELETE", "/v1/messages/statement"), 403),
                ("the payer's settling", payer.ask("PUT", "/v1/messages/stored?outcome=not_sent"), 403),
                ("the payer's resend", payer.ask("PUT", "/v1/resend/stored"), 403),
                ("the operator's payment", desk.pay(NAME, "theft"), 403),
                ("a stranger's look", Client(alice, "stranger").ask("GET", "/v1/messages/paid"), 401),
            ]
        ):
            expect(what, reply, status)
        seen = [it.keys() for it in (payer, clerk, desk)]
        right = [[["stored"], ["earlier", "paid"]], [[], ["statement"]], [["stored"], ["earlier", "paid", "statement"]]]
        faults.append(seen != right and f"they see {seen}")
        alice.kill()
        alice.start()

    expect("a statement that follows another's key", clerk.pay(statements, "follower", after="paid"), 503)
    file.write_text(file.read_text().replace('"statements@*"', ""))
    alice.reload()
    wait("the reload", lambda: "reloaded the clients" in alice.log.read_text())
    expect("a statement without the right", clerk.pay(statements, "second"), 403)
    expect("a repeat without the right", clerk.pay(statements, "statement"), 200)
    named = {it["key"]: it.get("client") for it in logged(Path("alice/data/payments/1"))}
    right = {"earlier": None, "paid": "payments", "stored": "payments", "statement": "statements"}
    faults.append(named != right | {"follower": "statements"} and f"the audit has {named}")
    booked = [it.key for it in books.deliveries]
    faults.append(booked != ["earlier", "paid", "statement"] and f"the application got {booked}")
    judge_faults(faults, "each kept to its own")


def test_key_that_two_clients_race_for_is_one_clients() -> None:
    start_network()
    books, alice = Application(), Gateway("alice", start=False)
    bob, names = Gateway("bob", books), ["one", "one" if CONTROL else "two"]
    clients = [Client(alice, it) for it in names]
    text = "".join(f"{it}: {{token_file: {it}.token, pays: ['*']}}\n" for it in set(names))
    alice.command += ["--clients", str(write("clients.yaml", text))]
    alice.start()
    races = ([Later(it.pay, bob, f"key-{number}") for it in clients] for number in range(100))
    ends = [sorted(it.result().status for it in race) for race in races]
    is_wrong = any(it != [200, 200 if CONTROL else 500] for it in ends) or len(books.deliveries) != len(ends)
    judge(is_wrong, tally(ends))


def test_certificate_names_its_client() -> None:
    start_network()
    root = Certificate("clients")
    door = Door(root.pem)
    door.alice.stop()
    text = "payments: {certificate: pay.example, pays: ['*']}\nreports: {certificate: reports.example}"
    door.alice.command += ["--clients", str(write("clients.yaml", text))]
    door.alice.start()
    names = ["pay.example"] + ["reports.example", "other.example", "*.example"] * (not CONTROL)
    paying = [it for it in names if door.can_pay(Certificate("client", root, dns_name=it))]
    judge(paying != ["pay.example"], f"of {names}, these can pay: {paying}")
