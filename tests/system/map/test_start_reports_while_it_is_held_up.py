"""`lab up` goes on reporting while the keeper, which starts its nodes, stands still. Afterwards it becomes ready.

Control: the keeper is not stopped.
"""

import json
import os
import re
import signal
import time
from pathlib import Path

from harness.process import Program
from harness.setting import CONTROL, write
from harness.timing import comes_true, wait
from harness.verdict import judge, need

# The lab waits for beacons to settle for eight times a link's latency.
FAR_APART = """
ASes: {"1-1": {core: true}, "1-2": {}}
links: [{a: "1-1#1", b: "1-2#1", linkAtoB: CHILD, latency_ms: 500}]
"""


def test_start_reports_while_it_is_held_up() -> None:
    lab, has_said = Program("lab", "up", write("far.topo", FAR_APART), "--dir", "lab"), True
    wait("the replicas' start", lambda: "control replicas" in lab.said(), 60)
    if not CONTROL:
        router = next(it for it in json.loads(Path("lab/lab.json").read_text())["nodes"] if it["role"] == "router")
        status = Path("/proc", Path(router["pid_file"]).read_text().strip(), "status").read_text()
        keeper = int(re.findall(r"PPid:\s*(\d+)", status)[0])
        os.kill(keeper, signal.SIGSTOP)
        time.sleep(1)
        before = lab.said()
        has_said = comes_true(15, lambda: lab.said() != before)
        os.kill(keeper, signal.SIGCONT)
    need(lab.wait() == 0, lab.said())
    judge(not has_said, "it fell silent", "it reported, and became ready")
