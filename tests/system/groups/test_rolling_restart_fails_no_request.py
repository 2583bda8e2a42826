"""Behind the manual's HAProxy, each seat of both groups is stopped and started under load, as for an upgrade.

The receiver keeps no ledger, and clients repeat nothing. Every request is acknowledged. Control: no restart.
"""

import asyncio
import time
from collections import Counter
from itertools import count, takewhile

import pytest

from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.payer import Payer, at_rate
from harness.proxies import Proxy
from harness.setting import BIN, CONTROL, write
from harness.timing import Later
from harness.verdict import judge_faults

RATE = 100


def balancer(group):
    """It stands in for a gateway."""
    proxy, front = Proxy(), Gateway("alice", start=False)
    settings = (BIN / "checkout/docs/operate/groups.md").read_text().split("```haproxy\n")[1].split("```")[0]
    for number, seat in enumerate(group.seats, 1):
        settings = settings.replace(f"10.{number}.0.7:8001", f"127.0.0.1:{seat.port}")
    settings = "global\n    maxconn 500\n" + settings.replace(":8000", f":{proxy.port}")
    proxy.serve("haproxy", "-db", "-f", write("haproxy.cfg", settings))
    front.port, front.process = proxy.port, proxy.process
    return front


async def restart_under_load():
    bank = Bank(pause=0.02)
    alice, bob = Group("alice").found(), Group("bob", bank.port).found()
    front, codes, slowest = balancer(alice), [], [0.0]
    front.warm(bob.seats)
    payer = Payer(front, bob.seats)

    def restart():
        for group in alice, bob:
            for seat in group.leader(), *group.followers():
                time.sleep(0.5)
                if not CONTROL:
                    codes.append(seat.stop())
                    seat.start()
                    group.wait_until_whole()

    async def pay(key):
        began, result = time.monotonic(), await payer.post(key, timeout=20)
        slowest[0] = max(slowest[0], time.monotonic() - began)
        return result

    restarting = Later(restart)
    tasks = await at_rate(RATE, takewhile(lambda _: restarting.is_alive(), map(str, count())), pay)
    results = Counter(await asyncio.gather(*tasks.values()))
    faults = [*bank.flaws(payer.told), any(codes) and f"the seats exited with {codes}"]
    faults += [list(results) != [(200, "acknowledged")] and f"the replies were {results}"]
    return faults, f"{len(tasks)} payments were acknowledged, the slowest in {slowest[0]:.2f} s"


@pytest.mark.proxies
def test_rolling_restart_fails_no_request() -> None:
    start_network()
    judge_faults(*asyncio.run(restart_under_load()))
