"""OP-32: a router's machine also runs a host from the router's folder, as `host grant` allows. It is exported again.

T3, O2: `export` removes only secrets. It keeps the host's key, but removes the chain that `host grant` wrote, so the
host cannot start until its next grant. Control: no second export.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "trust"))
from harness import CONTROL, Network, need, run, tell, tessa, verdict, within


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    till, host = house.host("till").recv(), bank.host("bank-router")
    Path("payment").write_text("payment")

    def pay():
        return tessa(f"send {till.address} payment --net {host.name} --bind {host.ip}:0", check=False)

    need(within(45, lambda: pay().returncode == 0), "the host cannot pay")
    if not CONTROL:
        tell("export router --net bank --out bank-router")
    done = pay()
    verdict(done.returncode, f"after the export: {done.stdout.strip()}", "the host still pays")


run(main)
