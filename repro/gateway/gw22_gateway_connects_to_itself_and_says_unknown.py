"""The application at `--deliver-to http://127.0.0.1:50000/` is down, and payments keep coming.

Each must end as not sent (G3), so that the next instance is tried. But now and then Linux gives the
gateway's socket port 50000 as its own, and it connects to itself. It takes its own POST for a broken
answer, and the sender gets 504. `connect` in http/application.rs does not compare the two addresses.
Control: the application's port lies outside the range from which Linux picks.
"""

import time

from harness import CONTROL, Gateway, Later, main, need, read_reply

# Linux has about 14,000 even ports to pick from, so this many tries all miss once in 300 runs.
TRIES = 80_000


def check():
    alice, bob = Gateway("alice"), Gateway("bob", 8080 if CONTROL else 50000)
    refused, others, end = [], [], time.monotonic() + 100

    def keep_paying():
        with alice.connect() as connection:
            while not others and len(refused) < TRIES and time.monotonic() < end:
                connection.sendall(alice.request(bob, "key", timeout=30))
                reply = read_reply(connection, time.monotonic())
                (refused if reply.status == 503 else others).append(reply)

    for payer in [Later(keep_paying) for _ in range(16)]:
        payer.result()
    if others:
        return True, f"no application runs, so all should be not sent; after {len(refused)} one got {others[0]}"
    need(len(refused) >= TRIES, f"there was time for only {len(refused)} payments")
    return False, f"all {len(refused)} payments were not sent"


main(check)
