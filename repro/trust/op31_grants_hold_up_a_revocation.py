"""OP-31: one of three replicas hangs. The timer renews 70 hosts' grants side by side, and a stolen host is revoked.

T8, T11: a revocation takes 5 s, and `grant` renews. Each `grant` waits a second for the hung replica while it holds the
lock of the member's folder. So the revocation waits its turn, and the last grants give up. Control: no replica hangs.
"""

import signal
import subprocess
import time

from harness import CONTROL, TESSA, Network, run, tell, verdict

HOSTS = 70
# Without the waits, it takes about 3 s. The rest is for a busy machine.
LIMIT = 15


def main():
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20", replicas=3)
    net.link(house, "child", bank)
    net.found(house)
    net.start()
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
    verdict(failed or status or took > LIMIT, result, result)


run(main)
