"""The operator can settle or force a stored message that waits, after a restart, for an instance which is gone (OA-6).

Those are the two steps of the changelog and of "Restarts and snapshots".
"""

import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import comes_true, wait
from harness.verdict import judge
from names.stored import store


@pytest.mark.long
def test_stored_message_that_waits_for_a_lost_instance_can_be_settled() -> None:
    """Control: the client has sent a DELETE first."""
    start_network()
    alice = Gateway("alice")
    living, gone = (Gateway("bob", Application(), state=WORK / it, start=False) for it in ("living", "gone"))
    store(alice, [living, gone], "k", time.time() + 3600)
    alice.stop()
    alice.start()
    living.start()
    wait("the alarm", lambda: "after a restart" in alice.health()[1], 40)
    if CONTROL:
        alice.void("k", wait=1)
    said = []

    def settles() -> bool:
        done = tessa(f"gateway settle --at 127.0.0.1:{alice.port} k acknowledged", check=False)
        said.append(done.stdout[:100])
        time.sleep(1)
        return done.returncode == 0

    judge(not comes_true(75, settles), f"after {len(said)} tries settle says: {said[-1]}")


@pytest.mark.long
def test_message_in_doubt_raises_an_alarm_and_goes_on_once_it_is_forced() -> None:
    """Its offer had left for the instance that is now gone. Control: that instance had gone before it was ever paid."""
    start_network()
    alice, books = Gateway("alice"), Application()
    gone, living = Gateway("bob", Application(), state=WORK / "gone"), Gateway("bob", books, state=WORK / "living")
    living.stop()
    if CONTROL:
        gone.stop()
    else:
        alice.warm(gone)
        gone.signal("STOP")
    store(alice, [gone, living], "k", time.time() + 3600)
    time.sleep(1)
    if not CONTROL:
        gone.kill()
    alice.stop()
    alice.start()
    living.start()
    has_alarm = comes_true(25, lambda: alice.health()[0] == 503)
    force = f"gateway resend --at 127.0.0.1:{alice.port} --force k"
    # It is refused until the last offer has run out.
    is_taken = comes_true(75, lambda: time.sleep(1) or tessa(force, check=False).returncode == 0)
    is_paid = comes_true(75 if is_taken else 0, lambda: books.has("k"))
    judge(
        not (has_alarm and is_paid),
        f"resend --force was taken: {is_taken}; paid: {is_paid}; an alarm before: {has_alarm}",
    )
