"""A router does not start on a forwarding key that the certs/acts.txt beside it has replaced.

Its secrets are replaced. A backup of its machine that has no such file, as from 0.3, is then unpacked over its folder.
Control: the backup is from after the replacement.
"""

import shutil
from pathlib import Path

from harness.clearing import house_bank_and_shop
from harness.commands import pki
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge


def test_router_refuses_replaced_secrets() -> None:
    _, bank, _, _ = house_bank_and_shop()
    key = Path("bank-router/keys/master0.key")
    stolen = key.read_text()
    shutil.copytree("bank-router", "before")
    pki("keys --replace forwarding --net bank")
    bank.export()
    shutil.copytree("bank-router", "after")

    bank.stop("router")
    backup = "after" if CONTROL else "before"
    shutil.copytree(backup, "bank-router", ignore=shutil.ignore_patterns("acts.txt"), dirs_exist_ok=True)
    bank.start("router")
    is_refused = comes_true(3, lambda: not bank.running["router"].is_running())
    judge(key.read_text() == stolen and not is_refused, "the router runs on the replaced key", "it does not")
