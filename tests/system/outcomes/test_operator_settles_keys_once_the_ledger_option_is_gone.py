"""A gateway was given --ledger by mistake, and is started without it, as its alarm asks. Its operator can settle.

Meanwhile the application has booked one payment, and put off another with 429. The payer must learn of the first, and
be able to try the second again. Control: the gateway never has the option, and the application answers both with 500.
"""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import MEMBERS, Gateway, start_network
from harness.pages import fetch
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge_faults, need


def test_operator_settles_keys_once_the_ledger_option_is_gone() -> None:
    start_network()
    statuses = {"booked": 500, "deferred": 500} if CONTROL else {"booked": 204, "deferred": 429}
    books = Application(lambda it: statuses.get(it.key, 204))
    alice, bob = Gateway("alice"), Gateway("bob", books, ledger=not CONTROL)
    for key in statuses:
        need(alice.post(bob, key, timeout=4).outcome == "unknown" and books.has(key), f"{key} is not in doubt")
    statuses.clear()
    bob.stop()
    bob.command = [it for it in bob.command if it not in ("--ledger", "books")]
    bob.start()
    time.sleep(6.5)  # Until then an offer of 4 s may be acted on, for all that a new start knows.

    def has_open(count):
        return (
            f'tessa_gateway_open_keys{{direction="received"}} {count}\n'
            in fetch(("127.0.0.1", bob.port), "/metrics")[1]
        )

    faults = [not comes_true(20, lambda: has_open(2)) and "the receiver does not count them as open"]
    for key, outcome in ("booked", "acknowledged"), ("deferred", "not_sent"):
        done = tessa(f"gateway settle --at 127.0.0.1:{bob.port} --from {MEMBERS['alice']} {key} {outcome}", check=False)
        told = alice.outcome(key, wait=0 if done.returncode else 20)
        need(told in (None, "unknown", outcome), f"{key} is falsely {told}")
        if done.returncode or told != outcome:
            faults.append(f"{key} stays unknown: {done.stdout}")
            tessa(f"gateway settle --at 127.0.0.1:{alice.port} {key} {outcome}")
    faults.append(not has_open(0) and "it still counts them")
    again = alice.post(bob, "deferred", deadline=time.time() + 5)
    faults += [f"a new try gets {again}, and /health says {bob.health()}"] * (again.outcome != "acknowledged")
    judge_faults(faults, "both keys are settled, and the new try is acknowledged")
