"""A revoked host that keeps trying to pay."""

import threading
import time

from harness.domains import SPREAD, Host
from harness.setting import CONTROL


def paid_during_starts(stolen: Host, till: Host, starts: int) -> list[int]:
    """Restarts the receiver so often. Returns, for each payment that was acknowledged, the process that took it."""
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


def paid_after_revoking(stolen: Host, till: Host) -> list[float]:
    """Revokes the host. Returns, for each payment that was acknowledged once that had had time to spread, its delay."""
    stolen.revoke()
    revoked_at = time.monotonic()
    time.sleep(SPREAD)
    paid = []
    while time.monotonic() < revoked_at + (12 if CONTROL else 40):
        if stolen.pays(till):
            paid.append(time.monotonic() - revoked_at)
        time.sleep(2)
    return paid
