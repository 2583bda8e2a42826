"""A stopped gateway's log is moved, and the copy lacks the end of its segment, as when the new disk fills.

Its tag says how far the log was durable. So `--new-id` refuses it, unless it names the id. Control: the copy is whole.
"""

import time
from pathlib import Path

from harness.applications import Application
from harness.commands import shell, tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import Unsure, held, judge, need


def play(damage: str) -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    for n in range(50):
        alice.pay(bob, f"paid-{n}", timeout=20)
    bob.stop()
    target = alice.target(bob, deadline=time.time() + 86400, wait="0")
    need(alice.ask("POST", target, {"Idempotency-Key": "stored"}).status == 202, "it was not stored")
    old = alice.log_id()
    alice.stop()
    shell(f"cp -a alice/data/payments/1 disk && {'true' if CONTROL else damage}")
    alice.command += ["--state", "disk", "--new-id"]
    try:
        alice.start()
    except Unsure:
        need(not CONTROL, "the copy is refused")
        need(f"--new-id={old}" in alice.log.read_text(), "the refusal does not name the way on")
        alice.command[-1] += f"={old}"
        alice.start()
        held("it starts only on the operator's further word")
    bob.start()
    tessa(f"gateway resend --at 127.0.0.1:{alice.port} stored", check=False)
    has_come, void = comes_true(15, lambda: books.has("stored")), alice.void("paid-49")
    health, bodies = alice.health(), len(list(Path("disk").glob("*.outbox")))
    words = f"/health {health}; the stored message came: {has_come}; outbox files: {bodies}; a booked key: {void}"
    judge(health[0] == 200 and (not has_come or void == "not_sent"), words)


def test_copy_that_was_cut_short_is_noticed() -> None:
    play("truncate -s 8192 disk/0000000001.log")


def test_copy_without_its_segments_is_noticed() -> None:
    """As from a backup tool that leaves out `*.log`."""
    play("rm disk/*.log")
