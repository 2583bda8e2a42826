"""The lab's checker learns a domain's new certificates whichever replicas are dead.

Ten members that have no endpoints lose their replicas, and then the domain replaces its keys. The control kills none.
"""

import json

from harness.commands import tessa
from harness.setting import CONTROL, WORK, write
from harness.verdict import judge, need

EVERYONE = [f"1-ff00:0:{number}" for number in range(10, 22)]
# The checker's fixed draw takes no replica of these two.
CORE, BANK = EVERYONE[4:6]
CHILDREN = [it for it in EVERYONE if it != CORE]


def test_labs_checker_learns_new_keys_while_replicas_are_dead() -> None:
    members = {it: {"cert_issuer": CORE, "endpoints": 0} for it in EVERYONE}
    members |= {CORE: {"core": True}, BANK: {"cert_issuer": CORE}}
    links = [
        {"a": f"{CORE}-A#{number}", "b": f"{child}#1", "linkAtoB": "CHILD"} for number, child in enumerate(CHILDREN, 1)
    ]
    kill = {"at_s": 0.5, "do": "kill", "nodes": [f"{it}/control-*" for it in CHILDREN if it != BANK]}
    rollover = {"at_s": 1, "do": "rollover", "isd": 1, "grace_s": 0, "new_keys": True}
    scenario = {
        "topology": str(write("star.topo", json.dumps({"ASes": members, "links": links}))),
        "duration_s": 4,
        "load": {"messages_per_s": 20, "lookups_per_s": 20},
        "events": [rollover] if CONTROL else [kill, rollover],
    }

    done = tessa("lab", "run", write("star.yaml", json.dumps(scenario)), "--history", WORK / "history", check=False)
    need(done.returncode in (0, 1), f"the lab did not run: {done.stdout[-300:]}")
    trcs = sum(json.loads(line)["type"] == "trc" for line in (WORK / "history").read_text().splitlines())
    judge(
        trcs < 2 or "no certificate is known" in done.stdout,
        f"the history has {trcs} of 2 TRCs, and the lab ended with {done.returncode}",
        "the checker knew the new TRC and certificates",
    )
