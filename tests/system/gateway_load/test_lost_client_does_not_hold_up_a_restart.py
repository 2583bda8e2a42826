"""A client that has been cut off does not hold up a gateway's restart.

The gateway is restarted while it is being paid. An idle client, which has its reply, never acknowledges the FIN.
Control: the client is idle, but not cut off.
"""

import time
from collections import Counter

from harness.applications import Application
from harness.firewall import drop
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, need


def test_lost_client_does_not_hold_up_a_restart() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application())
    alice.pay(bob, "earlier")
    kept = bob.connect()
    kept.sendall(b"GET /status HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
    need(read_reply(kept, 0).status == 200, "the idle client got no reply")
    time.sleep(1)
    if not CONTROL:
        drop(f"tcp dport {kept.getsockname()[1]}")

    def restart():
        began = time.monotonic()
        bob.stop()
        took = time.monotonic() - began
        bob.start()
        return took

    restarting, payments = Later(restart), []
    while restarting.is_alive():
        payments.append(Later(alice.post, bob, f"payment-{len(payments)}"))
        time.sleep(0.2)
    outcomes, took = Counter(it.result().outcome for it in payments), restarting.result()
    judge(took > 10, f"the stop took {took:.1f} s; payments meanwhile: {dict(outcomes)}")
