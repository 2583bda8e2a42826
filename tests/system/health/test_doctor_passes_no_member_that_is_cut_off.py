"""The doctor does not call a member healthy whose only link is dead (OA-5).

It is the member of docs/operate/joining.md, which sets no metrics address. Its link is cut, so `tessa paths` fails.
Control: the member's processes have metrics addresses.
"""

import json
import time

import pytest

from harness.commands import call
from harness.machines import Network
from harness.setting import CONTROL, TESSA
from harness.timing import wait
from harness.verdict import Fault, judge, need


@pytest.mark.large_buffers
@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-5: what was not examined counts as healthy")
def test_doctor_passes_no_member_that_is_cut_off() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    link = net.link(house, bank)
    net.enrol()
    if not CONTROL:
        (bank.dir / "tessa.json").unlink()
    net.start(healthy=False)
    wait("a path", lambda: bank.paths(house), 40)
    net.cut(link)
    time.sleep(10)
    need(not bank.paths(house), "there still is a path")
    done = call(TESSA, "doctor", "--net", bank.dir, "--json", check=False)
    report = json.loads(done.stdout)
    said = f"exit {done.returncode}, healthy: {report['healthy']}, {[it['detail'] for it in report['findings']]}"
    judge(done.returncode == 0 or report["healthy"], f"no path leaves the member; the doctor: {said}")
