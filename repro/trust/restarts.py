"""A receiver that starts again and again, while a revoked host tries to pay it."""

import threading
import time

from harness import Host


def paid_during_starts(stolen: Host, till: Host, starts: int) -> list[int]:
    """For each payment that was acknowledged, the process that took it."""
    paid, done = [], threading.Event()

    def keep_trying():
        while not done.wait(0.05):
            if stolen.pay(till, 0.5) == "acknowledged":
                paid.append(till.process.pid)

    thief = threading.Thread(target=keep_trying, daemon=True)
    thief.start()
    for _ in range(starts):
        till.stop()
        till.recv()
        time.sleep(1.5)
    done.set()
    thief.join()
    return paid
