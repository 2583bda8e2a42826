"""KE-2: Bob's links have an `mtu` of 576, and his application answers with 400 bytes. Control: the `mtu` is 1,280."""

from harness.applications import Application, Delivery
from harness.domains import Network
from harness.gateways import MEMBERS, Gateway
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge, need

ANSWER = "a" * 400


def answer(delivery: Delivery) -> int:
    delivery.answer = ANSWER.encode()
    return 200


def test_answers_cross_a_link_with_a_small_mtu() -> None:
    net = Network()
    core, *leaves = (net.add(it, MEMBERS[it], core=it == "core1") for it in ("core1", "alice", "bob"))
    for leaf in leaves:
        net.link(core, "child", leaf)
    for member in core, leaves[1]:
        member.interfaces["2"]["mtu"] = 1280 if CONTROL else 576
    net.found(core)
    net.start()
    for source, to in leaves, leaves[::-1]:
        wait(f"paths from {source.name}", lambda: source.reaches(to, [core]), 60)
    books = Application(answer)
    alice, bob = Gateway("alice"), Gateway("bob", books)
    alice.post(bob, "first", timeout=5)
    need(books.has("first"), "the first payment did not arrive")
    replies = [alice.ask("GET", "/v1/messages/first?wait=30"), alice.post(bob, "second", timeout=10)]
    ends = [(it.outcome, (it.body.get("answer") or {}).get("body") == ANSWER) for it in replies]
    judge(ends != [("acknowledged", True)] * 2, f"the outcomes, and whether they have their answers: {ends}")
