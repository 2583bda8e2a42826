"""A lab of pairs of members. In each, a sender pays a receiver over the only link between them."""

import json

from harness.commands import tessa
from harness.setting import CONTROL, WORK, write
from harness.verdict import need

CORE, SENDERS, RECEIVERS = "1-ff00:0:1", ["1-ff00:1:1", "1-ff00:1:2"], ["1-ff00:2:1", "1-ff00:2:2"]


def play(events, *, pairs, latency_ms, rate, seconds):
    """Returns the report's row for each pair. The control has no events."""
    members, links, flows = {CORE: {"core": True, "endpoints": 0, "replicas": 1}}, [], []
    for number, (sender, receiver) in enumerate(zip(SENDERS[:pairs], RECEIVERS), 1):
        members |= {it: {"cert_issuer": CORE, "endpoints": 1, "replicas": 1} for it in (sender, receiver)}
        links.append({"a": f"{CORE}-A#{number}", "b": f"{receiver}-A#9", "linkAtoB": "CHILD"})
        links.append({"a": f"{receiver}-A#1", "b": f"{sender}-A#1", "linkAtoB": "CHILD", "latency_ms": latency_ms})
        flows.append({"from": sender, "to": receiver, "messages_per_s": rate, "bytes": 2425})
    scenario = {
        "topology": str(write("pairs.topo", json.dumps({"ASes": members, "links": links}))),
        "duration_s": seconds,
        "load": {"messages_per_s": 0, "flows": flows},
        "events": [] if CONTROL else events,
    }
    done = tessa("lab", "run", write("pairs.yaml", json.dumps(scenario)), "--report", WORK / "report", check=False)
    need(done.returncode in (0, 1), f"the lab did not run: {done.stdout[-300:]}")
    return json.loads((WORK / "report").read_text())["flows"]
