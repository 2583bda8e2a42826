"""Two replicas of three run, with their disks, so a change of names should succeed.

The third is dead, and the second has restarted since. Whatever the command says must be true once all are back.
Control: the second does not restart.
"""

import pytest

from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import Fault, judge, need
from names.changing import publish, shown, start


@pytest.mark.xfail(raises=Fault, reason="VN-5: a restart beside a dead replica blocks changes of names")
def test_names_change_after_a_restart_beside_a_dead_replica() -> None:
    _, _, bank, _ = start()
    _, second, third = bank.replicas
    need(publish(bank, "first", "bank").returncode == 0, "the first name")
    third.kill()
    if not CONTROL:
        second.kill()
        second.start()
        wait("the restart", second.health)
    change = publish(bank, "second", "bank")
    is_refused = "nothing was changed" in change.stdout and "has not caught up" in change.stdout
    need(is_refused or change.returncode == 0, change.stdout)

    third.start()
    wait("a change", lambda: publish(bank, "third", "bank").returncode == 0)
    wait("the payer to know it", lambda: "third@" in shown("payer"))
    names = shown("payer")
    need("first@" in names and ("second@" in names) != is_refused, names)
    judge(is_refused, change.stdout)
