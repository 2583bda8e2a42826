"""A grant from a replica's folder does not put the member's own folder behind, nor cost it its former forwarding key.

Only routers get that key. Control: the grant is from the member's own folder.
"""

from pathlib import Path

from harness.clearing import house_and_bank
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.verdict import judge


def test_grant_from_a_replicas_folder_is_no_act() -> None:
    _, bank, _ = house_and_bank()
    teller = bank.host("teller")
    pki("keys --replace forwarding --net bank")
    bank.reload()
    tell(f"host grant teller.pub --ip {teller.ip} --net {'bank' if CONTROL else 'bank-1'} --out parcel", check=False)
    timer = teller.grant(check=False)
    tell("catch-up bank-1 --net bank")
    has_key = Path("bank/keys/master1.key").exists()
    judge(
        timer.returncode or not has_key, f"key kept: {has_key}; the timer says: {timer.stdout}", "nothing has changed"
    )
