"""A receiving gateway takes a payment by name only on fresh word that the name is its own."""

import time

from harness.applications import Application
from harness.domains import Network, cut
from harness.firewall import heal
from harness.gateways import MEMBERS, Gateway, start_network
from harness.timing import wait
from harness.verdict import judge, need, say
from names.named import NAME, publish


def is_alarmed(gateway):
    status, text = gateway.health()
    return status == 503 and NAME.address in text


def test_receiver_without_word_declines_and_raises_an_alarm() -> None:
    """bob's only core is cut off from the other two. alice has word through another, and still reaches bob."""
    net = Network()
    cores = [net.add(f"core{n}", f"1-ff00:0:{n}", core=True) for n in (1, 2, 3)]
    net.link(cores[0], "core", cores[1])
    links = [net.link(cores[2], "core", it) for it in cores[:2]]
    payer, payee = (net.add(name, MEMBERS[name]) for name in ("alice", "bob"))
    for core, child in (cores[0], payer), (cores[2], payer), (cores[2], payee):
        net.link(core, "child", child)
    net.found(*cores)
    net.start()
    for core in cores[0], cores[2]:
        wait("the payer's ways out", lambda it=core: payer.reaches(cores[1], [it]), 60)
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    alice.warm(bob)
    publish([bob], alice)
    alice.warm(NAME)
    need(not is_alarmed(bob), "the name has not lapsed yet")

    # bob would get word from them.
    payer.stop(*payer.replicas)
    for link in links:
        cut(link)
    wait("the name's lapse", lambda: bob.ask("GET", f"/v1/names/{NAME.address}").status == 507, 60)
    alice.warm(bob)
    wait("the payer's word", lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 200, 60)
    alice.post(NAME, "key", timeout=3)
    outcome, was_alarmed = alice.outcome("key", 30), is_alarmed(bob)

    heal()
    wait("the alarm's end", lambda: not is_alarmed(bob), 90)
    alice.warm(NAME)
    judge(books.has("key") or outcome != "not_sent" or not was_alarmed, f"it is {outcome}; an alarm: {was_alarmed}")


def test_payer_without_word_raises_an_alarm() -> None:
    """VN-3. carol's gateway uses no name."""
    start_network()
    alice, bob, carol = Gateway("alice"), Gateway("bob", Application()), Gateway("carol")
    publish([bob], alice)
    alice.warm(NAME)
    for link in 2, 3, 6:
        cut(link)
    for gateway in alice, carol:
        wait("the name's lapse", lambda it=gateway: it.ask("GET", f"/v1/names/{NAME.address}").status == 507, 60)
    judge(not is_alarmed(alice) or is_alarmed(carol), f"the payer: {alice.health()}; the other: {carol.health()}")


def test_receiver_is_paid_by_name_while_its_replicas_die() -> None:
    members = start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    publish([bob], alice)
    alice.warm(NAME)
    members["bob"].signal("KILL", *members["bob"].replicas)
    replies = []
    for number in range(120):
        replies.append(alice.post(NAME, f"key-{number}", timeout=10))
        time.sleep(0.1)
    say(f"the slowest took {max(it.took for it in replies):.2f} s")
    failed = [it for it in replies if it.status != 200]
    judge(failed, f"{len(failed)} payments failed: {failed[:1]}")
