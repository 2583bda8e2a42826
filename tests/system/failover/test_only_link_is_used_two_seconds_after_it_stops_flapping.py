"""A member's only link is cut four times, for 2.5 s each. A new host's payment must be acknowledged within 2 s of each
repair, and no known issue excuses 3 s. Control: the link is not cut.
"""

import json
import time

import pytest

from harness.commands import run
from harness.process import Program
from harness.setting import CONTROL, TESSA, WORK, write
from harness.verdict import Fault, judge, rule_out

PAIR = "ASes: {1-1: {core: true, replicas: 1}, 1-2: {replicas: 1}}\nlinks: [{a: 1-1#1, b: 1-2#1, linkAtoB: CHILD}]"


@pytest.mark.xfail(raises=Fault, strict=False, reason="OP-6: in one run of fifteen, a payment takes up to 2.2 s")
def test_only_link_is_used_two_seconds_after_it_stops_flapping() -> None:
    lab, times = WORK / "lab", []
    run(TESSA, "lab", "up", write("pair.topo", PAIR), "--dir", lab)
    networks = json.loads((lab / "lab.json").read_text())["networks"]
    receiver = Program("recv", "--net", networks["1-1"]["dir"], "--discard").first_line()
    for number in range(4):
        if not CONTROL:
            run(TESSA, "lab", "fault", "{do: cut, link: 1-1#1, for_s: 2.5}", "--dir", lab)
        time.sleep(2.5)
        message, repaired = write(f"message-{number}", "pay"), time.monotonic()
        run(TESSA, "send", receiver, message, "--net", networks["1-2"]["dir"])
        times.append(round(time.monotonic() - repaired, 2))
    words = f"the payments took {times} s"
    rule_out(max(times) >= 3 and words)
    judge(max(times) >= 2, words)
