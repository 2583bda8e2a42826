"""A follower of /v1/outcomes learns the operator's word, and is told of records that were moved away."""

import time

from gateway_log.retiring import Retiring
from harness.applications import Application
from harness.commands import shell, tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need


def post(payer, to, key, seconds, **more):
    return payer.ask("POST", payer.target(to, deadline=time.time() + seconds, **more), {"Idempotency-Key": key})


def test_outcomes_list_the_operators_not_sent() -> None:
    """The application fails on the key, which is then in doubt. Control: the operator says `rejected`."""
    start_network()
    alice, bob, word = (
        Gateway("alice"),
        Gateway("bob", Application(lambda _: 500)),
        "rejected" if CONTROL else "not_sent",
    )
    need(post(alice, bob, "k", 5).outcome == "unknown", "it should be in doubt")
    page = alice.ask("GET", "/v1/outcomes?after=0").body
    tessa(f"gateway settle --at 127.0.0.1:{alice.port} k {word}")
    need(alice.outcome("k") == word, "it was not settled")
    listed = [it["outcome"] for it in alice.ask("GET", "/v1/outcomes?after=0").body["outcomes"]]
    judge(word not in listed, f"GET says {word}, and the whole list has {listed} (next was {page['next']})")


def test_outcomes_in_a_middle_file_that_was_moved_get_404() -> None:
    """Control: the first file is moved too."""
    start_network()
    alice, bob, marks = Retiring("alice", WORK / "log"), Gateway("bob", Application()), []
    for _ in range(3):
        alice.warm(bob)
        marks.append((alice.ask("GET", "/v1/outcomes?after=0").body["next"], max((WORK / "log").glob("*.log")).stem))
        alice.warm(bob)
        alice.retire_segments()
    after, stem = marks[1]
    for it in (WORK / "log").glob("*.audit"):
        if it.name[:10] == stem or CONTROL and it.name[:10] < stem:
            shell(f"mv {it} .")
    reply = alice.ask("GET", f"/v1/outcomes?after={after}")
    judge(reply.status != 404, str(reply))
