"""A simulated suspend of the receiving gateway, with a payment of 1 s in its socket."""

import time

from harness.applications import Application, judge_outcome
from harness.clocks import Hook
from harness.gateways import Gateway
from harness.setting import CONTROL
from harness.timing import sleep_until_wall, wait_for
from harness.verdict import need


def pay_during_suspend(hidden_from: str, may_be_late: bool = False) -> tuple[bool, str]:
    """A check. The receiver is stopped for 10 s, which the clocks that meet the C condition `hidden_from` leave out."""
    slept = Hook("suspend", f"if ({hidden_from}) time->tv_sec -= *dial;")
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application, start=False)
    bob.start(slept.env)
    # On a slow machine the flow may fall quiet first. The sender then knocks, and the payment never leaves.
    for key in (f"late-{n}" for n in range(5)):
        bob.signal("CONT")
        alice.warm(bob)
        time.sleep(0.3)
        bob.signal("STOP")
        began = time.time()
        if (reply := alice.post(bob, key, timeout=1)).status != 503:
            break
    need(reply.status == 504, f"the payment did not reach the stopped receiver: {reply}")
    sleep_until_wall(began + 9)
    told = alice.void(key, wait=0)
    sleep_until_wall(began + 10.05)
    if not CONTROL:
        slept.set(10)
    bob.signal("CONT")
    delivery = wait_for(lambda: application.got(key), 5)
    slept.set(0)
    outcome = alice.outcome(key, 30) if told == "unknown" else told
    need(sum(it.key == key for it in application.deliveries) <= 1, "it was delivered twice")
    if delivery and not may_be_late:
        need(outcome != "not_sent", "the late payment is called not_sent")
        return True, f"expected no delivery; it came {delivery.at - began - 1:.1f} s after the deadline"
    return judge_outcome(outcome, application, key)
