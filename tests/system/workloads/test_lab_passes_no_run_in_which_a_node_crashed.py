"""`lab run` must not exit with 0 if one of the product's own processes has crashed.

A panic ends a release build with SIGABRT, so the sending host of the only flow gets that signal, 3 s into the run.
Its later messages are then never sent. Control: no signal, and the run must exit with 0.
"""

import json
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.setting import CONTROL, TESSA, WORK, write
from harness.verdict import Fault, held, judge, need

CORE, PAYER, PAYEE = "1-ff00:0:1", "1-ff00:1:1", "1-ff00:1:2"


@pytest.mark.xfail(raises=Fault, strict=False, reason="LM-5: the lab does not watch its processes")
def test_lab_passes_no_run_in_which_a_node_crashed() -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    members = {CORE: {"core": True, "endpoints": 0, "replicas": 1}}
    members |= {it: {"endpoints": 1, "replicas": 1} for it in (PAYER, PAYEE)}
    links = [{"a": f"{CORE}-A#{n}", "b": f"{it}-A#1", "linkAtoB": "CHILD"} for n, it in enumerate([PAYER, PAYEE], 1)]
    scenario = {
        "topology": str(write("pair.topo", json.dumps({"ASes": members, "links": links}))),
        "duration_s": 8,
        "load": {"messages_per_s": 0, "flows": [{"from": PAYER, "to": PAYEE, "messages_per_s": 100, "bytes": 256}]},
    }
    words = [TESSA, "lab", "run", write("pair.yaml", json.dumps(scenario)), "--dir", WORK / "lab"]
    run = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert run.stdout
    need(any("have their paths" in line for line in run.stdout), "the lab did not start")
    time.sleep(5)
    if not CONTROL:
        nodes = json.loads((WORK / "lab" / "lab.json").read_text())["nodes"]
        pid_file = next(it["pid_file"] for it in nodes if it["name"] == f"{PAYER}/host-1")
        os.kill(int(Path(pid_file).read_text()), signal.SIGABRT)
    last = run.stdout.read().strip().splitlines()[-1]
    said = f"the run exited with {run.wait()}: {last}"
    if CONTROL:
        need(run.returncode == 0, said)
        held(said)
    judge(run.returncode == 0, f"a host aborted, and {said}")
