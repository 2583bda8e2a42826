"""A key that has ended `not_sent` can be tried again with any later deadline, also after `resend`."""

import shutil
import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need, say


def post(payer, to, key, deadline, wait=0):
    with payer.connect() as connection:
        request = payer.request(to, key, deadline=deadline)
        connection.sendall(request.replace(b" HTTP", b"&wait=%d HTTP" % wait, 1))
        return read_reply(connection, time.monotonic())


@pytest.mark.long
def test_key_that_was_resent_can_be_tried_again() -> None:
    """A resent message ends not_sent, and its client tries again for 8 s. Control: a restart in place of the restore."""
    start_network()
    application, state = Application(), WORK / "state"
    alice, bob = Gateway("alice", state=state), Gateway("bob", application, start=False)
    deadline = time.time() + 64
    reply = post(alice, bob, "k", deadline)
    need(reply.body.get("stored"), f"not stored: {reply}")
    time.sleep(45)
    alice.stop()
    if not CONTROL:
        shutil.copytree(state, "backup")
        shutil.rmtree(state)
        shutil.move("backup", state)
        alice.command.append("--new-id")
    alice.start()
    if not CONTROL:
        say(tessa(f"gateway resend --force --at 127.0.0.1:{alice.port} k"))
    time.sleep(deadline + 2 - time.time())
    reply = post(alice, bob, "k", deadline, 3)
    need(reply.outcome == "not_sent", str(reply))
    bob.start()
    alice.warm(bob)
    reply = post(alice, bob, "k", time.time() + 8, 8)
    say(str(reply.body))
    say("with 55 s: " + str(post(alice, bob, "k", time.time() + 55, 5)))
    judge(reply.outcome != "acknowledged", f"a try with a later deadline, to a healthy receiver: {reply}")
