"""The Python example pays 101 files with `batch`, and is refused the log's id once the first batch has been paid (BR-1).

It must name each key that was booked, and must not say of the whole run that nothing was sent. Control: it gets the id.
"""

import pytest

from examples.banks import payment_file, run_payer, settle
from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.proxies import Nginx
from harness.setting import CONTROL, WORK, write
from harness.verdict import judge_faults, need


@pytest.mark.proxies
def test_batch_payer_hides_no_payment_that_it_made() -> None:
    def answer(delivery):
        if delivery.key.startswith("payment") and not CONTROL:
            write("locked", "")
        return settle(delivery)

    start_network()
    books = Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", books)
    alice.warm(bob)
    refusal = f"if (-f {WORK}/locked) {{ return 401 '{{}}'; }} proxy_pass http://127.0.0.1:{alice.port};"
    proxy = Nginx(alice.port, server=f"location = /v1/log {{ {refusal} }}")
    files = [payment_file(f"payment-{it:03}") for it in range(101)]
    said = run_payer("python", proxy, bob, *files, way="batch")().said
    booked = [it.key for it in books.deliveries[1:]]
    need(booked, f"nothing was booked: {said[-400:]}")
    denials = [it for it in said.splitlines() if "nothing was sent" in it and not it.startswith("payment-100")]
    hidden = [it for it in booked if it not in said]
    faults = [denials and f"{len(booked)} were booked, and it says: {denials[0]}", hidden and f"it hides {len(hidden)}"]
    judge_faults(faults, f"it names all {len(booked)} that were booked")
