"""The bank's only link is cut. All three of its replicas run, with their disks.

A change needs only a majority of those, so `tessa name publish` must succeed, or at least name the cause. `tessa pki pull` must not
exit with 0 and leave the names out in silence. Control: the link is not cut.
"""

import time

from harness.commands import tessa
from harness.setting import CONTROL, WORK
from harness.verdict import judge_faults, need, say
from names.changing import copy, publish, shown, start


def test_names_change_while_the_members_links_are_down() -> None:
    net, house, bank, payer = start()
    other = copy(bank, "desk2")
    need(publish(bank, "first", "bank").returncode == 0, "the first name")
    if not CONTROL:
        net.links[0].cut()
    time.sleep(4)
    pull = tessa(f"pki pull --net {other}", check=False)
    has_names = (WORK / other / "names" / "own-services.pem").exists()
    say(f"pull: exit {pull.returncode}: {pull.stdout.strip()}")
    say(f"show: {shown('bank').strip()}")
    second = publish(bank, "second", "bank")
    names_the_cause = any(it in second.stdout for it in ("link", "cut off", "other member"))
    judge_faults(
        [
            pull.returncode == 0
            and not has_names
            and "names" not in pull.stdout
            and "pull exited with 0 and saved no names",
            second.returncode and not names_the_cause and f"publish: {second.stdout}",
        ],
        "names were pulled and published",
    )
