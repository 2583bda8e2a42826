"""One gateway has a URL for statements@*, and a plain URL for payments. `tessa send` sends to statements@BANKDEFF.

Only the statements' application must get that, with its name (GA-3). Control: a gateway sends it.
"""

from types import SimpleNamespace

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, write
from harness.timing import wait_for
from harness.verdict import judge
from names.named import NAME, publish

STATEMENTS = SimpleNamespace(address="statements@BANKDEFF")


def test_send_by_name_reaches_its_service() -> None:
    start_network()
    books, archive = Application(), Application()
    alice, bob = Gateway("alice"), Gateway("bob", books, start=False)
    bob.command += ["--deliver-to", f"statements@*=http://127.0.0.1:{archive.port}/"]
    bob.start()
    publish([bob], alice)
    tessa(f"name publish {STATEMENTS.address} {bob.address} --ahead --net bob")
    wait_for(lambda: alice.ask("GET", f"/v1/names/{STATEMENTS.address}").status == 200, 20, "the second name")
    file = write("statement.xml", "statement")
    if CONTROL:
        told = str(alice.pay(STATEMENTS, "statement"))
    else:
        sent = tessa(f"send {STATEMENTS.address} {file} --net alice --timeout 20", check=False)
        told = f"exit {sent.returncode}, {sent.stdout.strip()[:120]}"
    got = f"the payments' application got {len(books.deliveries)}, and the statements' {len(archive.deliveries)}"
    names = [it.headers.get("tessa-to") for it in archive.deliveries]
    judge(books.deliveries or names != [STATEMENTS.address], f"{got}, for {names}; the sender: {told}")


@pytest.mark.upgrade
def test_send_by_name_reaches_a_gateway_that_reads_no_names() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books, program=TESSA if CONTROL else LAST_RELEASE)
    publish([bob], alice)
    sent = tessa(f"send {NAME.address} {write('payment.xml', 'pay 100')} --net alice --timeout 20", check=False)
    bodies = [it.body for it in books.deliveries]
    judge(sent.returncode or bodies != [b"pay 100"], f"exit {sent.returncode}, and it has {bodies}")
