"""A TRC with under a quarter of its life left, here 3 h of 26, raises an alarm.

Control: 3 h of 23 are left.
"""

import time

from harness.commands import tessa
from harness.domains import Network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge, say

LIFE_H, LEFT_H = 23 if CONTROL else 26, 3


def test_expiring_trc_raises_an_alarm() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20")
    net.link(house, "child", bank)
    starts = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - (LIFE_H - LEFT_H) * 3600))
    net.found(house, build=f"--starts {starts} --lasts {LIFE_H}h", approve="--lifetime 1h")
    net.start()
    bank.host("teller").must_pay(house.host("till").recv())

    def shows(text):
        return any("TRC" in line and "expire" in line for line in text.splitlines())

    on_page = comes_true(10, lambda: shows(bank.page("/health")))
    doctor = tessa("doctor --net bank", check=False)
    say([line for line in bank.page("/metrics").splitlines() if line.startswith("tessa_trc_seconds_left")])
    judge(
        not (on_page and shows(doctor.stdout)),
        f"with {LEFT_H} h of the TRC's {LIFE_H} left, /health says {bank.page('/health').strip()!r} "
        f"and doctor exits {doctor.returncode}",
        "/health and doctor show that the TRC expires",
    )
