"""Replica 3 is down while `second` is published, so replicas 1 and 2 have it on disk. Then 1 goes down with its disk intact, 2 is
replaced by an empty one, and 3 returns, while the core's replicas are down. Another administrator publishes `third`.

Only one disk of three is lost, so `second` must be there once all are back. A refusal of `third` is fine. Control: no disk is lost.
"""

import shutil
import time

from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, need, say
from names.changing import copy, publish, shown, start


def test_replica_on_an_empty_disk_has_no_vote() -> None:
    net, house, bank, payer = start()
    one, two, three = bank.replicas
    need(publish(bank, "first", "bank").returncode == 0, "the first name")
    desk, other = copy(bank, "desk1"), copy(bank, "desk2")
    three.kill()
    need(publish(bank, "second", desk).returncode == 0, "the second name")
    wait_for(lambda: "second@" in shown("payer"), 10, "the second name at the payer")
    time.sleep(2.5)

    for replica in [*house.replicas, *payer.replicas, one, two]:
        replica.kill()
    if not CONTROL:
        shutil.rmtree(two.data)
    two.start(), three.start()
    time.sleep(7)
    say(f"replica 2: {two.health()}")
    say(f"show: {shown(other).strip()}")
    third = publish(bank, "third", other)
    say(f"third: exit {third.returncode}: {third.stdout.strip()}")

    for replica in [*house.replicas, *payer.replicas, one]:
        replica.start()
    time.sleep(8)
    names = {it: shown(it) for it in ("bank", "payer")}
    say(f"{names}; health {[it.health() for it in bank.replicas]}")
    need(all("first@" in it for it in names.values()), "the names are not shown")
    judge(
        any("second@" not in it for it in names.values()),
        "a confirmed name is gone for good",
        "all confirmed names are there",
    )
