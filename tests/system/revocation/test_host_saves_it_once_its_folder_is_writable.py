"""A host saves a revocation once its folder can be written again (T8).

A receiver cannot write for 3 s, in which another host is revoked. It runs on for 10 s more, and is then restarted with
the replica down. Control: the folder stays writable.
"""

import subprocess
import time

from harness.clearing import house_and_bank
from harness.setting import CONTROL
from harness.verdict import judge


def test_host_saves_it_once_its_folder_is_writable() -> None:
    house, bank, _ = house_and_bank()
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
    judge(stolen.pays(till, 3), "the restarted receiver took the revoked host's payment", "it refused that host")
