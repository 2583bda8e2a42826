"""The gateway's unit sets no limit on a stop. Each late answer prolongs one, and a kill would leave booked keys unknown."""

import re
from pathlib import Path

from harness.setting import BIN
from harness.verdict import judge


def test_unit_does_not_cut_a_stop_short() -> None:
    unit = Path(BIN, "checkout/deploy/tessa-gateway@.service").read_text()
    limits = re.findall(r"^Timeout(?:Stop)?Sec=(.*)", unit, re.MULTILINE) or ["systemd's default"]
    judge(limits != ["infinity"], f"a stop is cut short after {limits}", "systemd waits for the stop")
