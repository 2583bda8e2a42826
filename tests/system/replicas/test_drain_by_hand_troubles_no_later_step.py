"""A link is drained by editing `tessa.json` in the member's own folder, while a timer renews a host's grant.

The replicas run from that folder, as in the lab. Control: the timer does not run while the link is drained.
"""

import time
from pathlib import Path

import pytest

from harness.clearing import house_and_bank
from harness.process import daemon
from harness.setting import CONTROL, TESSA
from harness.timing import wait
from harness.verdict import Fault, judge, need


def start_from_own_folder(bank, number):
    bank.running[number].stop()
    bank.running[number].launch(*daemon(f"control-{number}", bank.name, TESSA), stderr=Path(f"own-{number}.log"))
    wait("its start", lambda: bank.status(number), 30)


def drain(bank, links):
    bank.settings["drained"] = links
    bank.describe()
    bank.signal("HUP", *bank.replicas)
    time.sleep(1)


def drained_and_granted():
    _, bank, _ = house_and_bank(replicas=3)
    for number in bank.replicas:
        start_from_own_folder(bank, number)
    drain(bank, [])
    teller = bank.host("teller")
    drain(bank, [])
    drain(bank, [1])
    if not CONTROL:
        teller.grant()
    return bank, teller


@pytest.mark.xfail(raises=Fault, reason="DN-1: the end of a drain looks like a restored file")
def test_grant_is_renewed_after_a_drain() -> None:
    bank, teller = drained_and_granted()
    drain(bank, [])
    done = teller.grant(check=False)
    need(not done.returncode or "is back to what it was" in done.stdout, done.stdout)
    judge(bool(done.returncode), done.stdout)


@pytest.mark.xfail(raises=Fault, reason="DN-2: replicas compare their counts of acts, and not their settings")
def test_replicas_with_the_same_settings_raise_no_alarm() -> None:
    bank, _ = drained_and_granted()
    start_from_own_folder(bank, 1)
    time.sleep(15)
    alarmed = [it for it in bank.replicas if "later settings" in bank.page("/health", it)]
    judge(bool(alarmed), f"the replicas {alarmed} take another's settings for later")
