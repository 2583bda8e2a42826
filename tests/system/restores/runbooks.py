"""The steps of docs/operate/runbooks.md, for a bank with one replica."""

import shutil
import time
from collections.abc import Callable
from pathlib import Path

from harness.commands import pki, shell, tell, tessa
from harness.domains import Host, Member
from harness.timing import comes_true, wait

NAME = "payments@BANKDEFF"


def give_bic(bank: Member) -> None:
    wait("the gift", lambda: tessa(f"name give BANKDEFF {bank.isd_as} --net house", check=False).returncode == 0)
    wait("the BIC", lambda: bank.isd_as in tessa("name show BANKDEFF --net bank", check=False).stdout)


def publish(till: Host, folder: str = "bank") -> None:
    tessa(f"name publish {NAME} {till.address} --net {folder}")
    wait("the name", lambda: till.ip in tessa(f"name show {NAME} --net house", check=False).stdout)


def is_paid_by_name(payer: Host, till: Host) -> bool:
    out = Path(f"{till.name}.out")
    before = out.read_text()
    Path("payment").write_text("pay")
    done = tessa(f"send {NAME} payment --net {payer.name} --timeout 3", check=False)
    return done.returncode == 0 and comes_true(1, lambda: out.read_text() != before)


def copy(folder: str, to: str) -> None:
    shutil.rmtree(to, ignore_errors=True)
    shutil.copytree(folder, to, ignore=shutil.ignore_patterns("data"))


def keys_in(folder: str) -> list[str]:
    return pki(f"digests --net {folder}").stdout.split()[::2]


def restart(bank: Member, house: Member) -> None:
    bank.stop()
    bank.start()
    wait("paths", lambda: bank.reaches(house))


def answer_a_stolen_replica(bank: Member, house: Member) -> None:
    """The runbook "A replica"."""
    [stolen] = keys_in("bank-1")
    pki("keys --replace forwarding,internal --net bank")
    bank.export("--next")
    restart(bank, house)
    tell(f"revoke {bank.isd_as} {stolen} --net house")

    def is_gone() -> bool:
        pki("pull --net bank", check=False)
        bank.export()
        return stolen not in keys_in("bank-1")

    wait("the next key's certificate", is_gone)
    bank.signal("HUP")
    wait("paths", lambda: bank.reaches(house))


def answer_a_stolen_folder(bank: Member, house: Member, before_approval: Callable[[], object]) -> None:
    """The runbook "A member's own folder", but for its grants."""
    pki("catch-up --net bank")
    wait("pull", lambda: pki("pull --net bank", check=False).returncode == 0)
    stolen = keys_in("bank")
    shell("mv bank old && mkdir bank && cp -r old/*.json old/certs bank")
    shell("[ ! -d old/names ] || cp -r old/names bank")
    pki("keys --net bank")
    pki(f"request {bank.isd_as} --net bank --out bank.csr")
    before_approval()
    pki("approve bank.csr --replace --net house --out bank.pem")
    house.reload()
    for key in stolen:
        tell(f"revoke {bank.isd_as} {key} --net house")
    time.sleep(3)
    pki("accept bank.pem --net bank")
    shutil.rmtree("bank-1/crypto")
    bank.export()
    restart(bank, house)
