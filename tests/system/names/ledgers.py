"""The manual's ledger, with answers, behind any number of gateways. And commands on names."""

import time
from threading import Lock

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS
from harness.timing import wait_for
from harness.verdict import need
from names.named import NAME


class Ledger:
    """`verdict` is what it decides of each POST."""

    def __init__(self, verdict="acknowledged", answer=b"ACSC"):
        self.verdict, self.answer, self.lock = verdict, answer, Lock()
        self.voided, self.decided = {}, {}

    def decide(self, is_post, key, deadline):
        with self.lock:
            if key not in self.decided and self.voided.get(key, "") < deadline:
                if is_post:
                    self.decided[key] = time.time()
                else:
                    self.voided[key] = deadline
            return self.verdict if key in self.decided else "not_sent"


class Door(Application):
    """One gateway's way to a ledger. `status` is called after the commit. With 500 the reply has no outcome."""

    def __init__(self, ledger, status=lambda delivery: 200):
        super().__init__(status)
        self.ledger = ledger

    def serve(self, connection, stream, delivery):
        delivery.is_post = int(delivery.headers.get("content-length", 0)) > 0
        if delivery.is_post and not self.read_body(stream, delivery):
            return
        outcome = self.ledger.decide(delivery.is_post, delivery.key, delivery.headers["tessa-deadline"])
        status, body = self.answer(delivery), self.ledger.answer * (outcome != "not_sent")
        word = f"Tessa-Outcome: {outcome}\r\n" * (status != 500)
        connection.sendall(f"HTTP/1.1 {status} X\r\n{word}Content-Length: {len(body)}\r\n\r\n".encode() + body)


def wait_until_known(payer, instances):
    def known():
        return [it["address"] for it in payer.ask("GET", f"/v1/names/{NAME.address}").body.get("instances", [])]

    need(wait_for(lambda: known() == [it.address for it in instances], 20), "the name did not spread")


def republish(payer, instances):
    tessa("name", "publish", NAME.address, *(it.address for it in instances), "--net", "bob")
    wait_until_known(payer, instances)


def move(payer, member, instance):
    tessa(f"name publish {NAME.address} {instance.address} --ahead --net {member}")
    tessa(f"name give BANKDEFF {MEMBERS[member]} --move --net core1")
    wait_until_known(payer, [instance])
