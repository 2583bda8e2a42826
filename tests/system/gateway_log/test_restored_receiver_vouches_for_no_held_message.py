"""`gateway resend` has no message booked again at a receiver whose log was restored too.

Both logs are backed up while messages are stored, which are then booked. Both backups are started with --new-id, so the
receiver knows that it may lack records. Control: it keeps its log.
"""

import time

from harness.applications import Application
from harness.commands import run, tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need
from names.stored import store

KEYS = [f"stored-{number}" for number in range(10)]


def test_restored_receiver_vouches_for_no_held_message() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice", state=WORK / "sent"), Gateway("bob", books, state=WORK / "received")
    bob.stop()
    for key in KEYS:
        store(alice, bob, key, time.time() + 3600)
    alice.stop()
    for gateway in bob, alice:
        run("cp", "-a", gateway.command[-1], f"{gateway.command[-1]}-backup")
        gateway.start()
    need({alice.outcome(key, 60) for key in KEYS} == {"acknowledged"}, "the messages were not booked")
    for gateway in [alice] if CONTROL else [bob, alice]:
        gateway.stop()
        gateway.command[-1:] = [f"{gateway.command[-1]}-backup", "--new-id"]
        gateway.start()
    said = tessa("gateway", "resend", "--at", f"127.0.0.1:{alice.port}", *KEYS, check=False).stdout
    need(said.count("the gateway at") + said.count('"outcome"') == len(KEYS), f"not every key was asked for: {said}")
    wait_for(lambda: all(alice.outcome(key) != "unknown" for key in KEYS), 15)
    twice = len(books.deliveries) - len(KEYS)
    judge(twice, f"{twice} of {len(KEYS)} messages were booked twice")
