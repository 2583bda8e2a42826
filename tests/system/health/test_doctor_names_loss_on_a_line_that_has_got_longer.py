"""The doctor names a link that loses packets, also if its delay has risen or wavers (OA-4).

A bank's only link begins to lose 10%. It has no rate and no queue, and carries 20 payments a second.
Control: the same loss, and no more delay.
"""

import json
import threading
import time

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.pages import fetch
from harness.process import Program
from harness.setting import CONTROL, PORTS, WORK, write
from harness.timing import comes_true
from harness.verdict import Fault, judge

TOPOLOGY = """
ASes: {"1-1": {core: true}, "1-2": {cert_issuer: "1-1"}}
links: [{a: "1-1#1", b: "1-2#1", linkAtoB: CHILD}]
"""


def check(delay: dict[str, float]) -> None:
    lab, listen = WORK / "lab", f"127.0.0.1:{next(PORTS)}"
    house, bank = lab / "networks/1-1", lab / "networks/1-2"
    tessa("lab", "up", write("net.topo", TOPOLOGY), "--dir", lab)
    url = f"http://127.0.0.1:{Application().port}/"
    to = Program("gateway", "--net", house, "--listen", "127.0.0.1:0", "--deliver-to", url).first_line()
    Program("gateway", "--net", bank, "--listen", listen).first_line()

    def load() -> None:
        while True:
            threading.Thread(target=fetch, args=(listen, f"/v1/messages?to={to}", "x" * 2425, 20), daemon=True).start()
            time.sleep(0.05)

    threading.Thread(target=load, daemon=True).start()
    time.sleep(8)
    event = {"do": "degrade", "link": "1-2#1", "one_way": True, "loss": 0.1} | ({} if CONTROL else delay)
    tessa("lab", "fault", "--dir", lab, json.dumps(event))

    def said() -> list[str]:
        lines = tessa("doctor", "--net", bank, check=False).stdout.splitlines()
        return [it for it in lines if "interface 1" in it]

    is_named = comes_true(75, lambda: any(not it.startswith("note:") for it in said()))
    judge(not is_named, f"the link loses 10%, and the doctor says {said()}")


@pytest.mark.full_only
@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-4: loss beside more delay passes for a full queue")
def test_doctor_names_loss_on_a_line_that_has_got_longer() -> None:
    check({"delay_ms": 20})


@pytest.mark.full_only
@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-4: loss beside more delay passes for a full queue")
def test_doctor_names_loss_on_a_line_with_jitter() -> None:
    """Each packet lags by up to 20 ms."""
    check({"reorder": 1})
