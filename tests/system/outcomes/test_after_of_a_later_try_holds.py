"""A message leaves only after the key that its last request has named with `after`. That key is never POSTed."""

import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need
from names.stored import store, submit


def set_up():
    """bob's gateway is down."""
    start_network()
    application = Application()
    return Gateway("alice"), Gateway("bob", application, start=False), application


def test_after_binds_a_stored_message_whose_round_has_begun() -> None:
    """RK-4. Two are stored, and then repeated with a later deadline and `after`. Control: they had it from the start."""
    alice, bob, application = set_up()
    for key in "first", "second":
        store(alice, bob, key, time.time() + 3600, **{"after": "lead"} if CONTROL else {})
    time.sleep(2)
    for key in "first", "second":
        store(alice, bob, key, time.time() + 7200, after="lead")
    bob.start()
    alice.warm(bob)
    time.sleep(6)
    early = [key for key in ("first", "second") if application.has(key)]
    judge(early, f"delivered before their lead: {early}")


def test_after_of_a_waiting_try_outlasts_a_crash() -> None:
    """RK-5. The second try names it, and the third does not. Control: the gateway does not crash between them."""
    alice, bob, application = set_up()
    submit(alice, bob, "k", time.time() + 3)
    need(submit(alice, bob, "k", time.time() + 5, after="lead").status == 202, "the second try was not taken")
    if not CONTROL:
        alice.kill()
        alice.start()
    else:
        alice.outcome("k", wait=10)
    bob.start()
    need(alice.outcome("k", wait=10) == "not_sent", "its tries have not ended")
    alice.warm(bob)
    reply = submit(alice, bob, "k", time.time() + 6, wait="8")
    judge(application.has("k"), f"the third try gets {reply}")


def test_after_of_a_try_that_waits_for_one_in_doubt_outlasts_a_crash() -> None:
    """The first try's offer is lost with bob's gateway. Control: alice's does not crash."""
    alice, bob, application = set_up()
    bob.start()
    alice.warm(bob)
    bob.signal("STOP")
    need(submit(alice, bob, "k", time.time() + 0.5, wait="4").outcome == "unknown", "the first try is not in doubt")
    need(submit(alice, bob, "k", time.time() + 2, after="lead").status == 202, "the second try was not taken")
    for gateway in [bob] if CONTROL else [alice, bob]:
        gateway.kill()
        gateway.start()
    need(alice.outcome("k", wait=20) == "not_sent", "its tries have not ended")
    reply = submit(alice, bob, "k", time.time() + 4, wait="8")
    judge(application.has("k"), f"the third try gets {reply}")


def test_after_with_no_later_deadline_is_obeyed_or_refused() -> None:
    """Control: the first request has it too."""
    alice, bob, application = set_up()
    deadline = time.time() + 3600
    store(alice, bob, "k", deadline, **{"after": "lead"} if CONTROL else {})
    reply = submit(alice, bob, "k", deadline, after="lead")
    bob.start()
    alice.warm(bob)
    told = alice.outcome("k", wait=6)
    is_refused = reply.status == 500 and told == "acknowledged"
    judge(not is_refused and (reply.status != 202 or application.has("k")), f"it gets {reply}, and is {told}")


def test_after_for_a_stored_message_that_has_left_is_obeyed_or_refused() -> None:
    """Its offer waits in the socket of bob's gateway, which is paused. Control: the first request has it too."""
    alice, bob, application = set_up()
    bob.start()
    alice.warm(bob)
    bob.signal("STOP")
    store(alice, bob, "k", time.time() + 3600, **{"after": "lead"} if CONTROL else {})
    time.sleep(0.5)
    reply = submit(alice, bob, "k", time.time() + 7200, after="lead")
    bob.signal("CONT")
    told = alice.outcome("k", wait=6)
    is_refused = reply.status == 500 and told == "acknowledged"
    judge(not is_refused and (reply.status != 202 or application.has("k")), f"it gets {reply}, and is {told}")
