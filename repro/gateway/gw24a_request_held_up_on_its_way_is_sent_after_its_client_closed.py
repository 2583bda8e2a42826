"""The way from a client to its gateway drops one connection's packets for 5 s. The client gives up after 2 s, and closes.

It voids the key, hears "not sent", and may pay by other means. But its kernel goes on sending the request.
Control: the client ends its connection with a reset.
"""

import time

from harness import (
    CONTROL,
    Application,
    Gateway,
    drop,
    heal,
    judge_outcome,
    main,
    need,
    read_reply,
    sleep_until,
    wait_for,
)

from rig.tcp import abort


def check():
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application)
    connection = alice.connect()
    connection.sendall(alice.request(bob, "earlier"))
    need(read_reply(connection, time.monotonic()).status == 200, "the first payment failed")
    drop(f"tcp sport {connection.getsockname()[1]}")
    began = time.time()
    connection.sendall(alice.request(bob, "given-up", timeout=1))
    sleep_until(began + 2)
    abort(connection) if CONTROL else connection.close()
    told = alice.void("given-up")
    sleep_until(began + 5)
    need(not application.got("given-up"), "the payment passed the fault")
    heal()
    wait_for(lambda: application.got("given-up"), 12)
    return judge_outcome(told, application, "given-up")


main(check)
