"""A gateway is restarted while it is being paid. One idle connection's client, which has its reply, has been cut off.

The gateway waits for that client to acknowledge its FIN, for 30 s. It holds its address meanwhile and
takes nothing, so no successor can start, and payments are refused. Control: the client is idle, but not cut off.
"""

import time
from collections import Counter

from harness import CONTROL, Application, Gateway, Later, drop, main, need, read_reply


def check():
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
    return took > 10, f"the stop took {took:.1f} s; payments meanwhile: {dict(outcomes)}"


main(check)
