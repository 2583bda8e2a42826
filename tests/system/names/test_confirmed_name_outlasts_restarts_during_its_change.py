"""Two administrators publish different services half a second apart. One replica hangs, so each step of a command takes a second.
Between the two, the other replicas restart one after the other, and forget whose turn it is.

Every command that exits with 0 must hold. Control: nothing restarts.
"""

import time

from harness.setting import CONTROL
from harness.timing import Later, sleep_until, wait_for
from harness.verdict import judge, say
from names.changing import copy, publish, shown, start


def test_confirmed_name_outlasts_restarts_during_its_change() -> None:
    net, house, bank, payer = start()
    folders = {"first": copy(bank, "desk1"), "second": copy(bank, "desk2")}
    bank.replicas[2].signal("STOP")
    began, commands = time.monotonic(), {"first": Later(publish, bank, "first", folders["first"])}
    time.sleep(0.2)
    for replica in [] if CONTROL else bank.replicas[:2]:
        replica.kill()
        replica.start()
        wait_for(replica.health, 5, "a restart", gap=0.01)
    sleep_until(began + 0.6)
    commands["second"] = Later(publish, bank, "second", folders["second"])
    for service, it in commands.items():
        say(f"{service}: exit {it.result().returncode}: {it.result().stdout.strip()}")
    bank.replicas[2].signal("CONT")
    time.sleep(3)
    names = shown("payer")
    say(f"the payer sees: {names.strip()}")
    lost = [service for service, it in commands.items() if it.result().returncode == 0 and f"{service}@" not in names]
    judge(lost, f"{lost} was confirmed, and is not published", "every confirmed name is published")
