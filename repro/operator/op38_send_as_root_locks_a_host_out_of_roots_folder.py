"""OP-38: as OP-36, but root owns the host's folder, and the host's user only its key.

One `tessa send` by root, with umask 077, saves a decision there with mode 0600, and the host then does not start.
Release 0.2 wrote nothing there. Control: umask 022.
"""

import subprocess
from pathlib import Path

from harness import CONTROL, WORK, Network, main, say, tessa, verdict

AS_USER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]
AS_ROOT = ["sh", "-c", f'umask {"022" if CONTROL else "077"}; exec "$@"', "sh"]


def script():
    WORK.chmod(0o755)
    net = Network()
    house, bank, shop = (net.member(name) for name in ("house", "bank", "shop"))
    net.link(house, bank), net.link(house, shop)
    net.enrol().start()
    teller, till = bank.host(start=False), house.host()
    subprocess.run(["chown", "-R", "1000:1000", teller.dir / "crypto/host"], check=True)
    Path("payment").write_text("pay 100 EUR")
    pay = ["send", till.address, "payment", "--net", teller.dir]
    tessa(*pay, before=AS_USER)
    house.pki("ban", shop.ia)
    tessa(*pay, before=AS_ROOT)
    done = tessa(*pay, before=AS_USER, check=False)
    say(done.stdout.strip())
    verdict(done.returncode and f"the host's user gets exit {done.returncode}: {done.stdout}", "its user still pays")


main(script)
