"""A router's secrets are replaced. A backup of its machine that has no chain, as from 0.3, is then unpacked over its folder.

The router starts on the replaced forwarding key, although certs/acts.txt beside it knows better. A replica refuses that.
Control: the backup is from after the replacement.
"""

import shutil
from pathlib import Path

from clearing import house_bank_and_shop
from harness import CONTROL, pki, run, verdict, within


def main() -> None:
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
    is_refused = within(3, lambda: not bank.running["router"].is_running())
    verdict(key.read_text() == stolen and not is_refused, "the router runs on the replaced key", "it does not")


run(main)
