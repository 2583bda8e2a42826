"""`tessa paths --probe` calls no sound path lossy, and has no payment refused, on a thin line (OA-7).

The bank's one line has 256 kbit/s, which its settings state, and payments fill a third of it. It has six paths to its
peer. Control: the line has 10 Mbit/s.
"""

import json
import threading
import time

import pytest

from harness.applications import Application
from harness.commands import call, tessa
from harness.pages import fetch
from harness.process import Program
from harness.setting import CONTROL, PORTS, TESSA, WORK, write
from harness.timing import wait
from harness.verdict import Fault, judge_faults

TOPOLOGY = f"""
ASes: {{"1-1": {{core: true}}, "1-4": {{core: true}}, "1-2": {{cert_issuer: "1-1"}}, "1-3": {{cert_issuer: "1-1"}}}}
links:
  - {{a: "1-1#1", b: "1-2#1", linkAtoB: CHILD, bandwidth_mbit: {10 if CONTROL else 0.256}}}
  - {{a: "1-1#2", b: "1-3#1", linkAtoB: CHILD}}
  - {{a: "1-1#3", b: "1-3#2", linkAtoB: CHILD}}
  - {{a: "1-1#4", b: "1-4#1", linkAtoB: CORE}}
  - {{a: "1-1#5", b: "1-4#2", linkAtoB: CORE}}
  - {{a: "1-4#3", b: "1-3#3", linkAtoB: CHILD}}
  - {{a: "1-4#4", b: "1-3#4", linkAtoB: CHILD}}
"""


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-7: probes flood a thin line")
def test_probe_of_a_thin_line_refuses_no_payment() -> None:
    lab, listen, statuses = WORK / "lab", f"127.0.0.1:{next(PORTS)}", []
    bank, peer = lab / "networks/1-2", lab / "networks/1-3"
    tessa("lab", "up", write("net.topo", TOPOLOGY), "--dir", lab)
    url = f"http://127.0.0.1:{Application().port}/"
    to = Program("gateway", "--net", peer, "--listen", "127.0.0.1:0", "--deliver-to", url).first_line()
    Program("gateway", "--net", bank, "--listen", listen).first_line()

    def pay() -> None:
        statuses.append(fetch(listen, f"/v1/messages?to={to}", "x" * 2425, 20)[0])

    def load() -> None:
        while True:
            threading.Thread(target=pay, daemon=True).start()
            time.sleep(0.25)

    pay()
    threading.Thread(target=load, daemon=True).start()
    wait("10 s in which no payment fails", lambda: statuses[-40:] == [200] * 40, 120)
    statuses.clear()
    listing = call(TESSA, "paths", "1-3", "--net", bank, "--probe=500", "--json", check=False).stdout
    time.sleep(8)
    states = [it["probe"]["state"] for it in json.loads(listing)["paths"]]
    failed = sum(it != 200 for it in statuses)
    faults = [failed and f"{failed} payments failed", set(states) != {"up"} and f"sound paths are called {states}"]
    judge_faults(faults, f"{len(statuses)} payments passed, and {len(states)} paths are up")
