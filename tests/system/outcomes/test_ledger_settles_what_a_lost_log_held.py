"""A ledger settles the payments of a log that is lost.

Under load (2,000 a second; 200 without --full), each gateway's log is wiped, and later restored from an old copy. The
receiver has a ledger, so each payment must settle within 10 s of the start that follows. A client whose log has gone
gets 421, and then voids the key at the ledger. Control: the gateways are only killed.
"""

import asyncio
import shutil
import time
from itertools import count, takewhile

from harness.bank import Bank, last_outcomes
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.payer import Payer, at_rate
from harness.setting import CONTROL, FULL, WORK
from harness.timing import Later
from harness.verdict import judge, need

RATE, SETTLES_S = 2000 if FULL else 200, 10


async def check():
    bank = Bank(ledger=True, pause=0.02)
    alice, bob = Gateway("alice", state=WORK / "sent"), Gateway("bob", bank.port, state=WORK / "received", ledger=True)
    alice.warm(bob)
    payer, starts, took, misled = Payer(alice, bob), [], {}, set()

    def replace(gateway, state, copy):
        time.sleep(2)
        gateway.command += ["--lost-log", gateway.log_id()]
        gateway.kill()
        usual = list(gateway.command)
        if not CONTROL:
            shutil.rmtree(state)
            if copy:
                run("cp", "-a", copy, state)
            gateway.command.append("--new-id" if copy else "--new-log")
        gateway.start()
        gateway.command, payer.log = usual, alice.log_id()
        starts.append(time.time())

    def harm():
        for gateway, state in (bob, WORK / "received"), (alice, WORK / "sent"):
            time.sleep(2)
            gateway.signal("STOP")
            run("cp", "-a", state, copy := state.with_suffix(".copy"))
            gateway.signal("CONT")
            replace(gateway, state, None)
            replace(gateway, state, copy)
        time.sleep(2)

    async def pay(key):
        log, began = payer.log, time.time()
        while (reply := await payer.post(key, log=log, deadline=began + 5))[1] in (None, "unknown"):
            if reply[0] == 421:
                misled.add(key)
                if (await payer.void(key, log))[1] not in (None, "unknown"):
                    break
            await payer.before_a_repeat()
        took[key] = began, time.time()

    harming = Later(harm)
    tasks = await at_rate(RATE, takewhile(lambda _: harming.is_alive(), (f"payment-{n}" for n in count())), pay)
    await asyncio.wait(tasks.values(), timeout=SETTLES_S)
    need(len(starts) == 4 and (CONTROL or misled), "no payment was under way when its log went")
    waits = [end - min((it for it in starts if began < it < end), default=began) for began, end in took.values()]
    flaws = bank.flaws(payer.told)
    words = (
        f"{dict(last_outcomes(payer.told))}; {len(misled)} were asked of the ledger, {len(tasks) - len(took)} never "
        f"settled, and the slowest other took {max(waits):.1f} s; flaws: {flaws}"
    )
    return bool(flaws) or len(took) < len(tasks) or max(waits) > SETTLES_S, words


def test_ledger_settles_what_a_lost_log_held() -> None:
    start_network()
    judge(*asyncio.run(check()))
