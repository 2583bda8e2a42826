"""A small run of the lab: three carriers, and banks that are children of all three. Carrier 1 is the fastest."""

import json
import time
from collections import defaultdict

from harness.commands import call
from harness.setting import TESSA, WORK, write
from harness.timing import Later
from harness.verdict import judge, need

BANKS = range(11, 21)
CORE_LINKS = [(1, 2), (1, 3), (2, 3)]
LINKS = CORE_LINKS + [(carrier, bank) for carrier in (1, 2, 3) for bank in BANKS]


def member(number):
    return f"1-ff00:1:{number}"


def degrade(at, link, keys):
    return f'{{at_s: {at}, do: degrade, link: "{member(link[0])}#{link[1]}", hostile: true, {keys}}}'


def topology():
    lines = ["ASes:"]
    lines += [f'  "{member(it)}": {{core: true, endpoints: 0, replicas: 1}}' for it in (1, 2, 3)]
    lines += [f'  "{member(it)}": {{cert_issuer: "{member(1)}", endpoints: 4, replicas: 1}}' for it in BANKS]
    lines += ["links:"]
    for a, b in LINKS:
        kind, latency = ("CORE", 2) if b < 4 else ("CHILD", (2, 8, 12)[a - 1])
        lines += [f'  - {{a: "{member(a)}-A#{b}", b: "{member(b)}-A#{a}", linkAtoB: {kind}, latency_ms: {latency}}}']
    return "\n".join(lines) + "\n"


def play(events, seconds=30, rate=1000, sizes="{256: 0.2, 1028: 0.4, 2425: 0.4}"):
    """Returns the report, and the longest that this script had to wait for a processor meanwhile."""
    write("ten-banks.topo", topology())
    head = f"topology: ten-banks.topo\nseed: 1\nduration_s: {seconds}\n"
    head += f"load:\n  messages_per_s: {rate}\n  peers_per_endpoint: 4\n  skew: 0.7\n  sizes: {sizes}\nevents:\n"
    scenario = write("scenario.yaml", head + "".join(f"  - {it}\n" for it in events))
    options = ["--report", WORK / "report.json", "--history", WORK / "history.jsonl"]
    run, stall = Later(call, TESSA, "lab", "run", scenario, *options, check=False), 0
    while run.is_alive():
        began = time.monotonic()
        time.sleep(0.005)
        stall = max(stall, time.monotonic() - began - 0.005)
    need((WORK / "report.json").exists(), f"the lab did not run: {run.result().stdout[-300:]}")
    return json.loads((WORK / "report.json").read_text()), stall


def returns(links):
    """From the history: for each flow and link, the times from its first loss there to each later use after over 1 s."""
    ends = {(member(a), b): link for link in links for a, b in (link, link[::-1])}
    with (WORK / "history.jsonl").open() as file:
        records = [
            json.loads(it) for it in file if any(f'"type":"{kind}"' in it for kind in ("path", "transmit", "event"))
        ]
    onset = min(it["t"] for it in records if it["type"] == "event" and it["harm"] != "slight")
    crossed = {
        it["path"]: {ends[end] for end in map(tuple, it["exits"]) if end in ends}
        for it in records
        if it["type"] == "path"
    }
    first, late = {}, defaultdict(list)
    for it in sorted((it for it in records if it["type"] == "transmit"), key=lambda it: it["t"]):
        if (lost := it.get("lost")) and lost["t"] > onset:
            for link in crossed[lost["path"]]:
                first.setdefault((it["flow"], link), lost["t"])
        for link in crossed[it["path"]]:
            if (since := (it["t"] - first.get((it["flow"], link), it["t"])) / 1e9) > 1:
                late[it["flow"], link].append(since)
    return late


def judge_returns(links, report, stall):
    """FAULT if the lab's checker and this module's own reading of the history both see a flow come back."""
    late, broken = returns(links), report["promises"]["failover_1s"]["broken"]
    times = [it for each in late.values() for it in each]
    words = (
        f"{len({flow for flow, _ in late})} flows sent on a lossy link {len(times)} times over 1 s after their first loss "
        f"there, at most {max(times, default=0):.1f} s after; the lab counts {broken} breaks; the slowest message took "
        f"{report['delay_ms']['max']:.0f} ms; the machine's longest stall was {stall * 1000:.0f} ms"
    )
    for harm in "lost", "duplicated", "corrupted":
        need(not report["messages"][harm], f"messages were {harm}: {report['messages']}")
    for promise in "listed_networks_only", "policy_respected":
        need(not report["promises"][promise]["broken"], f"{promise} is broken too: {report['promises'][promise]}")
    sent, paid = report["messages"]["offered"], report["messages"]["delivered"]
    words += f"; {paid} of {sent} messages arrived"
    need(paid >= 0.75 * sent and len(times) <= 0.2 * sent, f"it got much worse: {words}")
    judge(late and broken, words, words)
