"""A follower's folder is backed up by tar while messages are being stored, and its disk is later replaced by that backup.
It says what it lacks, and the leader is then restarted. Every stored message is delivered,
since the other two seats have them all (GP-2).

Control: tar ends before the messages are stored.
"""

import http.client
import shutil
import subprocess
import time
from collections import Counter

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need, say


def store(seat, to, key, body):
    connection = http.client.HTTPConnection("127.0.0.1", seat.port, timeout=90)
    target = seat.target(to, deadline=time.time() + 3600, wait="0")
    connection.request("POST", target, body, seat.log_header() | {"Idempotency-Key": key})
    need(connection.getresponse().status == 202, f"{key} was not stored")


@pytest.mark.long
def test_seat_from_a_running_copy_has_all_bodies() -> None:
    start_network()
    books, group = Application(), Group("alice").found()
    bob, carol, (first, _, client) = Gateway("bob", books), Gateway("carol", books, start=False), group.seats
    client.warm(bob)
    # An earlier segment, on which tar spends its time.
    for batch in range(5):
        client.post_batch(bob, {f"earlier-{batch}-{number}": 20 for number in range(100)})
    first.stop()
    first.start()
    group.wait_until_whole()
    client.warm(bob)

    tar = subprocess.Popen(["tar", "-c", "--sort=name", "-C", first.state, "."], stdout=subprocess.PIPE)
    assert tar.stdout
    backup, keys = tar.stdout.read(-1 if CONTROL else 1), [f"stored-{number}" for number in range(20)]
    for key in keys:
        store(client, carol, key, bytes(1 << 20))
    time.sleep(1)
    backup += tar.stdout.read()
    say(f"tar has exited with {tar.wait()}")

    first.kill()
    shutil.rmtree(first.state)
    first.state.mkdir()
    subprocess.run(["tar", "-x", "-C", first.state], input=backup, check=True)
    first.start()
    group.wait_until_whole()
    is_told = bool(comes_true(5, lambda: first.alarms("outbox is damaged")))
    (leader := group.leader()).stop()
    leader.start()
    group.wait_until_whole()
    carol.start()
    replies = [client.ask("GET", f"/v1/messages/{key}?wait=30") for key in keys]
    outcomes = Counter(it.outcome for it in replies)
    time.sleep(2)
    left = [len(list(it.state.glob("*.outbox"))) for it in group.seats]
    words = f"the stored messages are {dict(outcomes)}, the first {replies[0]}; outbox files left: {left}"
    judge(list(outcomes) != ["acknowledged"] or CONTROL and is_told, f"{words}; an alarm: {is_told}")


def test_damage_at_the_leader_loses_no_body() -> None:
    """The leader's outbox file loses its content. Control: a follower's does."""
    start_network()
    group, carol = Group("alice").found(), Gateway("carol", Application(), start=False)
    leader, follower = group.leader(), group.followers()[0]
    store(follower, carol, "stored", b"pay 100")
    time.sleep(1)
    for file in (follower if CONTROL else leader).state.glob("*.outbox"):
        file.write_bytes(bytes(7))
    carol.start()
    reply = follower.ask("GET", "/v1/messages/stored?wait=30")
    judge(reply.outcome != "acknowledged", f"the stored message is {reply}")
