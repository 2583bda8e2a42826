"""A restored log calls no booked message not sent, and does not have it booked again.

Messages are stored for a name whose instance is down, and the payer's log is backed up. The receiver adds a second
instance, which books them. Both run on with their logs. The backup is restored and the operator runs `gateway resend`,
after the BIC has moved, or while the service is not published. Control: the name still leads to both.
"""

import time
from collections import Counter

from harness.applications import Application
from harness.commands import run, tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need
from names.named import NAME, publish
from names.stored import store, submit

KEYS = [f"stored-{number}" for number in range(20)]


def check(change):
    start_network()
    books, state, backup = Application(), WORK / "log", WORK / "backup"
    first, added = Gateway("bob", books, start=False), Gateway("bob", books)
    alice, carol = Gateway("alice", state=state), Gateway("carol", books)
    publish([first], alice)
    for key in KEYS:
        store(alice, NAME, key, time.time() + 3600)
    alice.signal("STOP")
    run("cp", "-a", state, backup)
    alice.signal("CONT")
    publish([first, added], alice)
    need({alice.outcome(key, 60) for key in KEYS} == {"acknowledged"}, "the added instance was not paid")
    alice.stop()
    first.start()

    if change != "removed" and not CONTROL:
        tessa("name", "publish", NAME.address, carol.address, "--ahead", "--net", "carol")
        tessa(f"name give BANKDEFF {MEMBERS['carol']} --move --net core1")
    elif not CONTROL:
        tessa(f"name remove {NAME.address} --net bob")
    time.sleep(3)
    run("rm", "-r", state)
    run("cp", "-a", backup, state)
    alice.command.append("--new-id")
    alice.start()
    for key in KEYS * (change == "prolonged"):
        wait_for(lambda: alice.ask("GET", f"/v1/names/{NAME.address}").status == 200, 20)
        submit(alice, NAME, key, time.time() + 7200)
    said = tessa("gateway", "resend", "--at", f"127.0.0.1:{alice.port}", *KEYS, check=False).stdout
    need(said.count("the gateway at") + said.count('"outcome"') == len(KEYS), f"not every key was asked for: {said}")
    time.sleep(5)
    if change == "removed" and not CONTROL:
        tessa("name", "publish", NAME.address, first.address, added.address, "--net", "bob")
    wait_for(lambda: all(alice.outcome(key) != "unknown" for key in KEYS), 20)
    outcomes = Counter(alice.outcome(key) for key in KEYS)
    twice = len(books.deliveries) - len(KEYS)
    judge(twice or outcomes["not_sent"], f"{len(KEYS)} booked keys are {dict(outcomes)}, and {twice} were booked twice")


def test_restored_log_asks_an_added_instance_after_a_move() -> None:
    check("moved")


def test_later_deadline_takes_no_held_message_to_the_new_owner() -> None:
    check("prolonged")


def test_restored_log_asks_an_added_instance_of_a_removed_name() -> None:
    check("removed")
