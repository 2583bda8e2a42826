"""TR-24: a receiver cannot write to its folder for 3 s, in which another host is revoked. It runs on for 10 s more.

T8: then it is restarted with the replica down, and the revoked host pays it. A host tries once to save what it learns,
and raises no alarm if that fails. Control: the folder stays writable.
"""

import subprocess
import time

from harness import CONTROL, Network, run, verdict


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    net.found(house)
    net.start()
    till, honest, stolen = bank.host("till").recv(), bank.host("honest"), bank.host("stolen")
    stolen.must_pay(till)

    mode = "rw" if CONTROL else "ro"
    subprocess.run(["mount", "-o", f"bind,{mode}", "till/certs", "till/certs"], check=True)
    stolen.revoke()
    time.sleep(3)
    subprocess.run(["umount", "till/certs"], check=True)
    for _ in range(5):
        honest.must_pay(till)
        time.sleep(2)

    bank.stop(1)
    till.stop()
    till.recv()
    honest.must_pay(till)
    verdict(stolen.pays(till, 3), "the restarted receiver took the revoked host's payment", "it refused that host")


run(main)
