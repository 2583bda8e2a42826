"""As GW-24a, but the request has `Expect: 100-continue`, and its client sends the body after a short wait, as curl does.

"A request that may have been held up is not sent if its client has closed the connection" (gateway.md).
The gateway writes "100 Continue" when it reads the late head. `poll_write` in http/caller.rs takes that for
a reply, so the request counts as fresh, and nobody looks whether its client is still there.
It takes a body that is longer than the first read. Control: the same request without that header.
"""

import time

from harness import CONTROL, Application, Gateway, drop, heal, main, need, sleep_until, wait_for

BODY = bytes(20_000)


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    need(alice.post(bob, "earlier").status == 200, "the first payment failed")
    connection = alice.connect()
    drop(f"tcp dport {alice.port}")
    began = time.time()
    headers = [f"Content-Length: {len(BODY)}"] + ([] if CONTROL else ["Expect: 100-continue"])
    connection.sendall(alice.request(bob, "given-up", b"", timeout=1, headers=headers))
    sleep_until(began + 1)
    connection.sendall(BODY)
    sleep_until(began + 2)
    connection.close()
    sleep_until(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    if delivery := wait_for(lambda: application.got("given-up"), 8):
        return True, f"the client closed after 2 s, and the payment was delivered after {delivery.at - began:.1f} s"
    return False, "the payment that its client gave up was never delivered"


main(check)
