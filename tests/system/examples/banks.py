"""The examples, as their manual runs them."""

import subprocess
from types import SimpleNamespace

from harness.applications import example
from harness.gateways import Gateway
from harness.setting import BIN, PORTS, WORK

PAYMENT = (BIN / "checkout" / "examples" / "payment-0001.xml").read_bytes()
LANGUAGES = "python", "java"


def xml(body=PAYMENT):
    """The options of a POST."""
    return {"body": body, "headers": [f"Content-Length: {len(body)}", "Content-Type: application/xml"]}


def settle(delivery):
    """An application that keeps no ledger."""
    status = b"<TxInfAndSts><TxSts>ACSC</TxSts></TxInfAndSts>"
    delivery.answer = b'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">%s</Document>' % status
    return 200


class Bank:
    """An example's receiver, behind a gateway of bob's with --ledger."""

    def __init__(self, language, ledger=None, batches=False):
        self.port = next(PORTS)
        self.ledger = ledger or WORK / f"ledger-{self.port}"
        if not self.ledger.exists():
            example(language, "init", self.ledger)
        self.receiver = example(language, "receive", f"127.0.0.1:{self.port}", self.ledger)
        self.gateway = Gateway("bob", self.port, ledger=True, batches=batches)
        self.address = self.gateway.address

    def entry(self, key):
        return next(self.ledger.glob(f"[!.]* {key}"), None)


def run_payer(language, gateway, to, *files, way="pay"):
    """Its exit status, and all that it printed."""
    before = set(WORK.glob(f"{language}-*.log"))
    payer = example(language, way, f"127.0.0.1:{gateway.port}", to.address, *files)
    (log,) = set(WORK.glob(f"{language}-*.log")) - before

    def result(seconds=150):
        try:
            printed = payer.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            payer.kill()
            printed = ""
        return SimpleNamespace(code=payer.wait(), said=printed + log.read_text())

    return result


def payment_file(name, body=PAYMENT):
    (file := WORK / f"{name}.xml").write_bytes(body)
    return file
