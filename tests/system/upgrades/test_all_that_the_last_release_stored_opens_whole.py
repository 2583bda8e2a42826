"""Keys of each kind, answers, the outbox, the audit record and names outlast a crash that ends in an upgrade.

The last release writes all folders, stores and logs. Every process is then killed, and started as this release.
Control: this release writes them.
"""

import json
import os
import time

import pytest

from harness.applications import Application
from harness.bank import Bank
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, logged, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.timing import wait
from harness.verdict import judge_faults, need
from names.named import NAME, publish
from names.stored import store, submit

OLD = TESSA if CONTROL else LAST_RELEASE
FIELDS = "outcome", "status", "deadline", "stored", "answer", "name"


def answer(delivery):
    delivery.answer = (delivery.key.encode() * 2000)[:9000]
    return {"rejected": 422, "open": 500, "busy": 429}.get(delivery.key.split("-")[0], 200)


@pytest.mark.upgrade
def test_all_that_the_last_release_stored_opens_whole() -> None:
    members = start_network(OLD)
    books, ledger, late_books, faults = Application(answer), Bank(ledger=True), Application(), []
    states = [WORK / f"log-{n}" for n in range(4)]
    alice = Gateway("alice", state=states[0], program=OLD)
    plain = Gateway("bob", books, state=states[1], program=OLD)
    with_ledger = Gateway("bob", ledger.port, state=states[2], ledger=True, program=OLD)
    away = Gateway("bob", late_books, state=states[3], program=OLD)
    publish([away], alice, program=OLD)
    for it in plain, with_ledger, away:
        alice.warm(it)
    away.stop()

    posts = {f"{kind}-{n}": (plain, time.time() + 50) for kind in ("paid", "rejected") for n in range(10)}
    posts |= {f"ledger-{n}": (with_ledger, time.time() + 50) for n in range(10)}
    for key, (to, deadline) in posts.items():
        submit(alice, to, key, deadline, wait="10")
    for key in "open-0", "busy-0":
        posts[key] = plain, time.time() + 2
        submit(alice, plain, key, posts[key][1], wait="5")
    alice.void("voided")
    bodies = {f"stored-{n}": os.urandom(100 * n or 5 << 20) for n in range(40)}
    for n, (key, body) in enumerate(bodies.items()):
        more = [{}, {"protected": "true"}, {"priority": "bulk"}, {"after": f"stored-{n - 1}"}][n % 4]
        store(alice, NAME if n % 3 else away, key, time.time() + 86400 * (1 + n), body=body, **more)

    # Every later request names the log as the last release did.
    log = alice.log_header()
    alice.log_header = lambda: log

    def outcomes():
        replies = {key: alice.ask("GET", f"/v1/messages/{key}").body for key in [*posts, *bodies, "voided"]}
        return {key: {name: reply.get(name) for name in FIELDS} for key, reply in replies.items()}

    def names(program):
        return json.loads(tessa("name show --json --net alice", program=program).stdout)

    def audit(program):
        lines = (it for state in states for it in logged(state, program) if it["outcome"] != "unknown")
        return {(it["id"], it["key"], it["outcome"], it["deadline"]) for it in lines}

    before, named, delivered = outcomes(), names(OLD), len(books.deliveries)
    kinds = [before[key]["outcome"] for key in ("paid-0", "ledger-0", "rejected-0", "open-0", "busy-0", "voided")]
    need(kinds == ["acknowledged", "acknowledged", "rejected", "unknown", "not_sent", "not_sent"], f"kinds: {kinds}")
    for it in alice, plain, with_ledger, *(node for member in members.values() for node in member.running.values()):
        it.kill()
    lines = audit(OLD)
    for member in members.values():
        member.start()
    for it in alice, plain, with_ledger, away:
        it.command[0] = TESSA
    for it in alice, plain, with_ledger:
        it.start()
    wait("the names", lambda: not tessa("name show --net alice", check=False).returncode)

    faults += [f"{key} was {before[key]}, and is {it}"[:600] for key, it in outcomes().items() if it != before[key]][:3]
    faults += [names(TESSA) != named and f"the names were {named}, and are {names(TESSA)}"]
    faults += [(gone := lines - audit(TESSA)) and f"{len(gone)} audit lines are gone, as {min(gone)}"]
    for key, (to, deadline) in posts.items():
        repeat = submit(alice, to, key, deadline)
        faults += [repeat.outcome != before[key]["outcome"] and f"a repeat of {key} is {repeat}"]
    faults += [
        submit(alice, with_ledger, "new", time.time() + 30, wait="30").status != 200 and "the old id pays nothing"
    ]
    # Only the receiver's log knows these.
    second = Gateway("alice", state=WORK / "second")
    for key in "paid-1", "rejected-1", "ledger-1":
        repeat = submit(second, posts[key][0], key, time.time() + 30, wait="30")
        faults += [repeat.outcome != before[key]["outcome"] and f"at a second gateway, {key} is {repeat}"]
    faults += [len(books.deliveries) != delivered and "a repeat was delivered", *ledger.flaws({})]
    faults += [submit(alice, plain, "voided", time.time() + 9, wait="3").outcome != "not_sent" and "a void is lost"]
    tessa(f"gateway settle --at 127.0.0.1:{plain.port} --from {MEMBERS['alice']} open-0 acknowledged")
    faults += [alice.outcome("open-0", 30) != "acknowledged" and "the open key does not settle"]

    away.start()
    faults += [f"{key} stays in the outbox" for key in bodies if alice.outcome(key, 30) != "acknowledged"]
    got = [(it.key, bytes(it.body)) for it in late_books.deliveries if it.key in bodies]
    faults += [sorted(got) != sorted(bodies.items()) and "the stored messages did not each arrive once and whole"]
    places = {key: place for place, (key, _) in enumerate(got)}
    is_in_order = all(places.get(f"stored-{n - 1}", 0) <= places.get(f"stored-{n}", 0) for n in range(3, 40, 4))
    faults += [not is_in_order and "an `after` was not kept"]
    judge_faults(faults, f"{len(before)} keys, of which {len(bodies)} stored, and {len(lines)} audit lines are whole")
