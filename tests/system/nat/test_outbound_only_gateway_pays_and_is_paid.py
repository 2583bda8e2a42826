"""A gateway with outbound rules only pays and is paid, after idling and while its addresses change.

Its NAT or firewall forgets a connection after 2 s of silence, and then drops its packets without a word. It has two
routers, a peer in another member, and one in its own. Each payment must be booked once and answered whole, within 1 s.
After each fault of its line it also pays a member for which it has yet to ask its replicas, within 5 s.
Control: the same gateway and payments, and no fault.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import zip_longest

from harness.nat import Nat, grant
from harness.setting import CONTROL
from harness.verdict import judge, say

from .sites import KEYS, Site, start_network

MEMORY, IDLE = 2, 7


def play(translates: bool) -> None:
    alice, (own, bob, *strangers) = start_network(3)
    nat = Nat(MEMORY, translates)
    grant("teller", "alice")
    teller = Site("teller", nat)
    pairs = (bob, teller), (own, teller), (teller, bob), (teller, own)
    faults: dict[str, Callable[[], object]] = {
        "idling": lambda: time.sleep(IDLE),
        "a new outside address" if translates else "a flush": lambda: (
            nat.renumber("nat") if translates else nat.flush()
        ),
        "a new inside address": lambda: nat.renumber("inside"),
        "a dead router": alice.routers[0].kill,
    }
    wrong = [payer.settle(payee, next(KEYS), 20)[1] for payer, payee in pairs]
    for (name, fault), stranger in zip_longest(faults.items(), strangers):
        if not CONTROL:
            fault()
        # Those that come to it go first, so that nothing of its own opens the way for them.
        with ThreadPoolExecutor() as pool:
            results = [
                it.result()
                for group in (pairs[:2], pairs[2:])
                for it in [pool.submit(payer.settle, payee, next(KEYS), 1) for payer, payee in group]
            ]
        results += [teller.settle(stranger, next(KEYS), 5)] if stranger else []
        say(f"after {name}: " + ", ".join(f"{took * 1000:.0f}" for took, _ in results) + " ms")
        wrong += [f"after {name}, {words}" for _, words in results if words]
    judge(any(wrong), "; ".join(filter(None, wrong)), "each payment was booked once, and answered in time")


def test_behind_nat() -> None:
    play(translates=True)


def test_behind_a_stateful_firewall() -> None:
    play(translates=False)
