"""Gateways on the lab of `rig.lab`, whose links have delays. NORTH is the faster of its two carriers."""

import json
import os

from harness.commands import run
from harness.gateways import MEMBERS
from harness.lab import ALICE, BOB, Network
from harness.setting import TESSA, WORK


def start_lab(alice_mbit=None):
    net = Network(alice_mbit)
    for name, member in ("alice", ALICE), ("bob", BOB):
        os.symlink(net.net(member), name)
        MEMBERS[name] = member
    return net


def start_far_lab():
    """Two carriers, with round trips of 70 and 90 ms. Returns the link between core1, the faster, and Alice."""
    core1, core2, alice, bob = (MEMBERS[it] for it in ("core1", "core2", "alice", "bob"))
    lines = ["ASes:", *(f'  "{it}": {{core: true, replicas: 1}}' for it in (core1, core2))]
    lines += [f'  "{it}": {{cert_issuer: "{core1}", replicas: 1}}' for it in (alice, bob)] + ["links:"]
    links = [(core1, alice, 5), (core1, bob, 30), (core2, alice, 10), (core2, bob, 35), (core1, core2, 10)]
    for n, (a, b, ms) in enumerate(links, 1):
        kind = "CORE" if b == core2 else "CHILD"
        lines += [f'  - {{a: "{a}-A#{n}", b: "{b}-A#{n}", linkAtoB: {kind}, latency_ms: {ms}}}']
    (WORK / "far.topo").write_text("\n".join(lines) + "\n")
    run(TESSA, "lab", "up", WORK / "far.topo", "--dir", WORK / "lab")
    manifest = json.loads((WORK / "lab/lab.json").read_text())
    for name in "alice", "bob":
        os.symlink(manifest["networks"][MEMBERS[name]]["dir"], name)
    return next(it for it in manifest["links"] if it["a"] == f"{core1}#1")
