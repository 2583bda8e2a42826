"""PAY-9, every time and with no fault: "Once a receiver has answered, payments to it keep to the shared paths too".

Alice and Bob each have four providers, which are children of three cores. Alice forbids nothing. Bob allows one provider
at each end and one core: a way that is not among the 32 which Alice keeps. His answers take it, so it works.
From 15 s after the first answer, no payment may cross a network that he forbids.
Control: the way that he allows is one of those 32.
"""

import json
import os
import re
import time
from itertools import combinations, product

from harness import timing
from harness.applications import Application
from harness.commands import run
from harness.gateways import MEMBERS, Gateway
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import judge, need, say

CORES, HERS, HIS = ([f"1-ff00:0:{base}{n}" for n in range(1, count + 1)] for base, count in ((1, 3), (4, 4), (5, 4)))
ALICE, BOB = MEMBERS["alice"], MEMBERS["bob"]


def test_payer_looks_for_a_path_that_both_allow() -> None:
    def start_lab():
        lines = ["ASes:", *(f'  "{it}": {{core: true, replicas: 1}}' for it in CORES)]
        lines += [f'  "{it}": {{cert_issuer: "{CORES[0]}", replicas: 1}}' for it in [*HERS, *HIS, ALICE, BOB]] + [
            "links:"
        ]
        links = [*combinations(CORES, 2), *product(CORES, HERS + HIS), *product(HERS, [ALICE]), *product(HIS, [BOB])]
        for n, (a, b) in enumerate(links, 1):
            kind = "CORE" if b in CORES else "CHILD"
            lines += [f'  - {{a: "{a}-A#{n}", b: "{b}-A#{n}", linkAtoB: {kind}, latency_ms: {0.5 + n * n % 17 / 8}}}']
        (WORK / "net.topo").write_text("\n".join(lines) + "\n")
        run(TESSA, "lab", "up", WORK / "net.topo", "--dir", WORK / "lab")
        networks = json.loads((WORK / "lab/lab.json").read_text())["networks"]
        for name in "alice", "bob":
            os.symlink(networks[MEMBERS[name]]["dir"], name)

    def ways():
        """The networks between the two, on each path that `tessa paths` lists."""
        paths = json.loads(run(TESSA, "paths", BOB, "--net", "alice", "--json"))["paths"]
        return [tuple(dict.fromkeys(re.findall(r"1-ff00:0:\w+", json.dumps(it["hops"]))))[1:-1] for it in paths]

    def answer(delivery):
        delivery.answer = b"booked"
        return 200

    start_lab()
    time.sleep(5)
    kept = ways()
    direct = list(product(HERS, CORES, HIS))
    allowed = [it for it in kept if it in direct] if CONTROL else [it for it in direct if it not in kept]
    need(allowed, f"`tessa paths` lists {len(kept)} paths, and no way suits")
    allowed = [ALICE, *allowed[2 if CONTROL else -1], BOB]
    say(f"`tessa paths` lists {len(kept)} paths. Bob allows {allowed}")
    (policy := WORK / "bob.yaml").write_text(f"acl: {[*(f'+ {it}' for it in allowed), '-']}")
    alice, bob = Gateway("alice"), Gateway("bob", Application(answer), policy=policy)
    keys = (f"payment-{n}" for n in range(1 << 20))
    timing.wait("a first answer", lambda: "body" in alice.pay(bob, next(keys), timeout=20).body["answer"], 30)
    replies = timing.sample(lambda: alice.pay(bob, next(keys)).body, 15)
    replies = timing.sample(lambda: alice.pay(bob, next(keys)).body, 15)
    need(all(it["answer"].get("networks") == allowed[::-1] for it in replies), "not every answer took the allowed way")
    strays = [it["networks"] for it in replies if not set(it["networks"]) <= set(allowed)]
    words = f"{len(strays)} of {len(replies)} payments crossed networks that Bob forbids, and no answer did. {timing.tally(strays)}"
    judge(strays, words, words)
