"""Grants that wait for a hung replica hold up neither a revocation nor each other (T8, T11).

One of three replicas hangs. The timer renews 70 hosts' grants side by side, and a stolen host is revoked. Control: no
replica hangs.
"""

import signal
import subprocess
import time

from harness.clearing import house_and_bank
from harness.commands import tell
from harness.setting import CONTROL, TESSA
from harness.verdict import judge

HOSTS = 70
# Without the waits, it takes about 3 s. The rest is for a busy machine.
LIMIT = 15


def test_is_not_held_up_by_grants() -> None:
    house, bank, _ = house_and_bank(replicas=3)
    hosts = [bank.host(f"host{n}") for n in range(HOSTS)]
    bank.host("stolen").must_pay(house.host("till").recv())
    if not CONTROL:
        bank.signal(signal.SIGSTOP, 3)

    commands = (f"pki host grant {it.name}.pub --ip {it.ip} --net bank --out {it.name}" for it in hosts)
    grants = [subprocess.Popen([TESSA, *it.split()], stdout=subprocess.DEVNULL) for it in commands]
    time.sleep(1)
    began = time.monotonic()
    status = tell("host revoke stolen.pub --net bank", check=False).returncode
    took = time.monotonic() - began
    failed = sum(grant.wait() != 0 for grant in grants)
    result = f"{failed} of {HOSTS} grants failed, and `host revoke` exited {status} after {took:.0f} s"
    judge(failed or status or took > LIMIT, result, result)
