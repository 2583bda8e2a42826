"""Root makes a test payment from the folder of a host that runs as another user."""

import subprocess
from pathlib import Path

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL, TESSA_AS_ROOT, WORK
from harness.verdict import judge, say

AS_USER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]
AS_ROOT = ["sh", "-c", f'umask {"022" if CONTROL else "077"}; exec "$@"', "sh"]


def pay_as_user_after_root(owned: str) -> None:
    """Judges whether the user, who has the part `owned` of the folder, can still pay."""
    WORK.chmod(0o755)
    net = Network()
    house, bank, shop = (net.member(name) for name in ("house", "bank", "shop"))
    net.link(house, bank), net.link(house, shop)
    net.enrol().start()
    teller, till = bank.host(start=False), house.host()
    subprocess.run(["chown", "-R", "1000:1000", teller.dir / owned], check=True)
    Path("payment").write_text("pay 100 EUR")
    pay = ["send", till.address, "payment", "--net", teller.dir]
    tessa(*pay, before=AS_USER)

    house.pki("ban", shop.ia)
    tessa(*pay, before=AS_ROOT, program=TESSA_AS_ROOT)
    done = tessa(*pay, before=AS_USER, check=False)
    say(done.stdout.strip())
    judge(done.returncode, f"the host's user gets exit {done.returncode}: {done.stdout}", "its user still pays")
