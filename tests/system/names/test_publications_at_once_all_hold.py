"""Four copies of a member's folder publish different services at once. Each must hold. Control: one after the other."""

import shutil

from harness.commands import tessa
from harness.gateways import MEMBERS, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge


def test_publications_at_once_all_hold() -> None:
    start_network()

    def publish(folder):
        names = [f"{folder}-{n}@BANKDEFF" for n in range(10, 30)]
        for name in names:
            tessa(f"name publish {name} {MEMBERS['bob']},127.0.0.1:31000/0 --ahead --net {folder}", check=False)
        return names

    tessa(f"name give BANKDEFF {MEMBERS['bob']} --net core1")
    folders = [shutil.copytree("bob", f"copy{n}", ignore=shutil.ignore_patterns("data")) for n in range(4)]
    lists = map(publish, folders) if CONTROL else [it.result() for it in [Later(publish, it) for it in folders]]
    names = [name for names in lists for name in names]
    shown = tessa("name show --net bob").stdout
    lost = [name for name in names if name not in shown]
    judge(bool(lost), f"{len(lost)} of {len(names)} are not published")
