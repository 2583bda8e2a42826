"""Four instances of one name and one ledger get 25 ± 5% each. When one is killed, no payment takes over 1.5 s, and after 2 s
none waits for it. Started again, it gets its share back. 200 payments a second, or 2,000 with --full. Control: no kill.
"""

import asyncio
import time
from collections import Counter
from statistics import median

from harness.bank import Bank, last_outcomes
from harness.gateways import Gateway, logged, start_network
from harness.payer import Payer, at_rate
from harness.setting import CONTROL, FULL, WORK
from harness.timing import Later, wait_for
from harness.verdict import judge
from names.named import NAME, publish

RATE = 2000 if FULL else 200
KILL_S, START_S, BACK_S, END_S = 3, 8, 11, 14
# What waiting for the dead instance would cost at least.
WAITED_S = 1


async def check():
    bank, alice = Bank(ledger=True), Gateway("alice", state=WORK / "log")
    instances = [Gateway("bob", bank.port, ledger=True) for _ in range(4)]
    publish(instances, alice)
    for instance in instances:
        alice.warm(instance)
        # One that has yet to hear of its name declines, and is passed over for a second.
        wait_for(lambda it=instance: it.ask("GET", f"/v1/names/{NAME.address}").body.get("instances"), 20, "the name")
    payer, times, began = Payer(alice, NAME), {}, time.monotonic()

    def kill():
        time.sleep(KILL_S)
        if not CONTROL:
            instances[0].kill()
        killed = time.monotonic() - began
        time.sleep(START_S - KILL_S)
        if not CONTROL:
            instances[0].start()
        return killed

    async def pay(key):
        sent = time.monotonic()
        await payer.post(key)
        times[key] = sent - began, time.monotonic() - sent

    killing = Later(kill)
    await asyncio.gather(*(await at_rate(RATE, (f"payment-{n}" for n in range(RATE * END_S)), pay)).values())
    killed, by = killing.result(), {it["key"]: it["to"] for it in logged(WORK / "log")}

    def during(start, end):
        keys = [key for key, (sent, _) in times.items() if start <= sent < end]
        counts = Counter(by[key] for key in keys)
        return [round(100 * counts[it.address] / len(keys), 1) for it in instances], [times[key][1] for key in keys]

    phases = {"before": during(0, KILL_S - 0.1), "dead": during(killed + 2, START_S), "back": during(BACK_S, END_S)}
    worst, flaws = max(took for _, took in times.values()), bank.flaws(payer.told)
    flaws += ["not all are acknowledged"] * (last_outcomes(payer.told) != {"acknowledged": len(times)})
    flaws += [f"uneven shares {it}" for it in ("before", "back") if any(abs(n - 25) > 5 for n in phases[it][0])]
    flaws += ["a payment took over 1.5 s"] * (worst > 1.5)
    flaws += ["a payment waited for the dead instance"] * (max(phases["dead"][1]) >= WAITED_S)
    words = "; ".join(
        f"{phase}: {shares}%, median {median(took) * 1e3:.1f} ms, worst {max(took) * 1e3:.0f} ms"
        for phase, (shares, took) in phases.items()
    )
    return bool(flaws), f"{len(times)} payments, the worst in {worst:.2f} s; {words}; flaws: {flaws}"


def test_instances_share_the_load_and_outlast_a_kill() -> None:
    start_network()
    judge(*asyncio.run(check()))
