"""600 hosts each pay one receiver twice a second, which is half of what its three lines carry together. Nothing fails.

No payment may be refused, or take over 1 s (LM-4). It needs 6 GiB and an idle machine.
Control: 12 hosts offer the same load.
"""

import json
from itertools import combinations

import pytest

from harness.commands import tessa
from harness.setting import CONTROL, WORK, write
from harness.verdict import Fault, judge, need, rule_out

CORES, PAYEE = [f"1-ff00:0:{it}" for it in (110, 120, 130)], "1-ff00:1:1"
PAYERS = [f"1-ff00:1:{it}" for it in (2, 3, 4)]


def topology(hosts: int) -> dict[str, object]:
    members = {it: {"core": True, "endpoints": 0, "replicas": 1} for it in CORES}
    # The lab puts 100 endpoints in a host.
    members |= {it: {"endpoints": 1 if it == PAYEE else 100 * hosts, "replicas": 1} for it in [PAYEE, *PAYERS]}
    links = [
        {"a": f"{CORES[a]}-A#{901 + b}", "b": f"{CORES[b]}-A#{901 + a}", "linkAtoB": "CORE", "latency_ms": 5}
        for a, b in combinations(range(3), 2)
    ]
    for number, member in enumerate([PAYEE, *PAYERS], 1):
        for way, (core, router) in enumerate(zip(CORES, "ABC"), 1):
            link = {"a": f"{core}-A#{number}", "b": f"{member}-{router}#{way}", "linkAtoB": "CHILD"}
            links.append(link | {"latency_ms": 5 * way} | ({"bandwidth_mbit": 8} if member == PAYEE else {}))
    return {"ASes": members, "links": links}


@pytest.mark.full_only
@pytest.mark.large_buffers
@pytest.mark.xfail(raises=Fault, strict=False, reason="LM-4: a limit holds a small payer back beside an empty line")
def test_many_small_payers_use_all_three_lines() -> None:
    hosts = 4 if CONTROL else 200
    flows = [
        {"from": it, "to": PAYEE, "from_endpoint": 1 + 100 * host, "messages_per_s": 400 / hosts}
        for it in PAYERS
        for host in range(hosts)
    ]
    write("crowd.topo", json.dumps(topology(hosts)))
    load = f"{{messages_per_s: 0, sizes: {{256: 0.6667, 2425: 0.3333}}, flows: {json.dumps(flows)}}}"
    scenario = write("crowd.yaml", f"topology: crowd.topo\nduration_s: 20\nload: {load}\n")
    done = tessa("lab", "run", scenario, "--report", WORK / "report", check=False)
    need(done.returncode in (0, 1), f"the lab did not run: {done.stdout[-300:]}")
    report = json.loads((WORK / "report").read_text())
    offered, delivered = (sum(it[key] for it in report["flows"]) for key in ("offered", "delivered"))
    longest = max(it["delay_ms"]["max"] for it in report["flows"])
    words = f"{offered - delivered} of {offered} payments failed; the slowest took {longest} ms"
    rule_out(report["promises"]["delivered_once"]["broken"] and "a payment was lost or doubled")
    judge(delivered < offered or longest > 1000, words, words)
