"""`--new-id` says that a log was restored. If the folder has none, the gateway does not start.

The machine is lost. Its successor has a host's folder without `data/`, as the runbook has it. The archive is unpacked
in an empty folder, which puts the log one level below --state. Control: --state names that level.
"""

import time

from harness.applications import Application
from harness.commands import shell, tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import Unsure, held, judge, need


def test_new_id_begins_no_empty_log() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    alice.pay(bob, "paid", timeout=20)
    bob.stop()
    target = alice.target(bob, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": "stored"}).status == 202, "it was not stored")
    old = alice.log_id()
    alice.stop()
    shell(
        "tar -C alice/data/payments -czf log.tgz 1 && rm -r alice/data && mkdir restored && tar -C restored -xzf log.tgz"
    )
    alice.command += ["--state", "restored/1" if CONTROL else "restored", f"--new-id={old}"]
    try:
        alice.start()
    except Unsure:
        need(not CONTROL, "the restored log is refused")
        need("holds no log" in alice.log.read_text(), "it did not start, for another reason")
        held("it does not start")
    bob.start()
    health = alice.health()
    resent = tessa(f"gateway resend --at 127.0.0.1:{alice.port} stored", check=False).stdout.strip()
    has_come, void = comes_true(20, lambda: books.has("stored")), alice.void("paid")
    words = f"/health {health}; resend: {resent}; the stored message came: {has_come}; DELETE of the booked key: {void}"
    judge(not has_come or void == "not_sent", words)
