"""A flow that needs a thin spare gets it, while its host's other peers probe that spare for a return (SK-1).

    payers --- NEAR ==== trunk, which is cut ==== FAR --- LONE
                | `----- thin and fast ---------' |
                `--- wide and slow --- SIDE --- shops

Six payers pay 16 shops, and LONE. After the cut the shops have room on the wide way. LONE has only the thin line, of
which its payments need under a twentieth. So none may be refused, or take over 1 s. Control: that line is wide too.
"""

import json

import pytest

from harness.commands import call
from harness.setting import CONTROL, TESSA, WORK, write
from harness.verdict import Fault, fault, held, need, say

NEAR, FAR, SIDE, LONE = "1-ff00:0:110", "1-ff00:0:120", "1-ff00:0:130", "1-ff00:0:300"
PAYERS = [f"1-ff00:0:{400 + it}" for it in range(6)]
SHOPS = [f"1-ff00:0:{200 + it}" for it in range(16)]


def topology() -> dict[str, object]:
    def link(a: str, b: str, kind: str, latency_ms: int, **more: int) -> dict[str, object]:
        return {"a": a, "b": b, "linkAtoB": kind, "latency_ms": latency_ms, **more}

    def children(core: str, members: list[str], interface: int) -> list[dict[str, object]]:
        return [link(f"{core}-A#{10 + at}", f"{it}-A#{interface}", "CHILD", 1) for at, it in enumerate(members)]

    members = {it: {"cert_issuer": NEAR, "replicas": 1, "endpoints": 1} for it in [*PAYERS, *SHOPS, LONE]}
    members |= {it: {"core": True, "cert_issuer": NEAR, "replicas": 1, "endpoints": 0} for it in (FAR, SIDE)}
    roles = dict.fromkeys(["core", "voting", "authoritative", "issuing"], True)
    members[NEAR] = {**roles, "replicas": 1, "endpoints": 0}
    links = [
        link(f"{NEAR}-A#1", f"{FAR}-A#1", "CORE", 2),
        link(f"{NEAR}-A#2", f"{FAR}-A#2", "CORE", 8, **({} if CONTROL else {"bandwidth_mbit": 3})),
        link(f"{NEAR}-A#3", f"{SIDE}-A#1", "CORE", 25),
        *children(NEAR, PAYERS, 1),
        *children(FAR, [*SHOPS, LONE], 1),
        *children(SIDE, SHOPS, 2),
    ]
    return {"ASes": members, "links": links}


def scenario() -> dict[str, object]:
    flows = [{"from": it, "to": LONE, "messages_per_s": 5, "bytes": 200} for it in PAYERS]
    flows += [{"from": it, "to": shop, "messages_per_s": 20} for it in PAYERS for shop in SHOPS]
    return {
        "topology": "net.topo",
        "duration_s": 9,
        "load": {"messages_per_s": 0, "peers_per_endpoint": 1, "sizes": {"1200": 1}, "flows": flows},
        "events": [{"at_s": 2, "do": "cut", "link": f"{NEAR}#1"}],
    }


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="SK-1: probes fill the thin spare")
def test_probes_for_a_return_leave_a_thin_spare_to_messages() -> None:
    write("net.topo", json.dumps(topology()))
    # The sizes are numbers, which JSON cannot have as keys.
    file = write("cut.yaml", json.dumps(scenario()).replace('"1200"', "1200"))
    for seed in 1, 2, 3:
        report = WORK / f"{seed}.json"
        done = call(TESSA, "lab", "run", file, "--seed", seed, "--dir", WORK / "lab", "--report", report, check=False)
        need(done.returncode in (0, 1), f"the lab did not start: {done.stderr[-300:]}")
        lone = json.loads(report.read_text())["flows"][: len(PAYERS)]
        offered, delivered = (sum(it[key] for it in lone) for key in ("offered", "delivered"))
        longest = max(it["delay_ms"]["max"] for it in lone)
        need(offered > 200, f"only {offered} payments were offered")
        words = (
            f"seed {seed}: {offered - delivered} of {offered} payments to LONE failed; the slowest took {longest} ms"
        )
        say(words)
        if delivered < offered or longest > 1000:
            fault(words)
    held("every payment to LONE arrived within 1 s, in three runs")
