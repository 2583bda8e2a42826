"""A simulated suspend of the receiving gateway, with a payment of 1 s in its socket."""

import time

from harness import CONTROL, Application, Gateway, Hook, need, sleep_until, wait_for


def pay_during_suspend(hidden_from: str) -> tuple[bool, str]:
    """A check. The receiver is stopped for 10 s, which the clocks that meet the C condition `hidden_from` leave out."""
    slept = Hook("suspend", f"if ({hidden_from}) time->tv_sec -= *dial;")
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application, start=False)
    bob.start(slept.env)
    # On a slow machine the flow may fall quiet first. The sender then knocks, and the payment never leaves.
    for _ in range(5):
        bob.signal("CONT")
        alice.pay(bob, "before")
        time.sleep(0.3)
        bob.signal("STOP")
        began = time.time()
        if (reply := alice.post(bob, "late", timeout=1)).status != 503:
            break
    need(reply.status == 504, f"the payment did not reach the stopped receiver: {reply}")
    sleep_until(began + 10.05)
    if not CONTROL:
        slept.set(10)
    bob.signal("CONT")
    if delivery := wait_for(lambda: application.got("late"), 5):
        return True, f"expected no delivery; it came {delivery.at - began - 1:.1f} s after the deadline"
    return False, "the expired payment was not delivered"
