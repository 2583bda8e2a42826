"""FO-19: `tessa lab check` passes unknown outcomes that the fault beside them cannot explain (X1, M13).

Real histories are altered so that nine senders in ten are told "unknown" from 3 s on. judge/unknowns.rs
excuses every flow when any link fails, even one that is on none of its paths, and excuses a host whose
wall clock is shifted, though outcomes hold whatever the wall clocks (M3). The control has no event.
"""

import json

from harness import CONTROL, TMP, lab_run, member, tessa, topology, unsure, verdict

LINKS = [("110#1", "120#1", 5), ("110#11", "111#1", 1), ("110#12", "112#1", 1)]
NETWORK = topology([110, 120], [111, 112], LINKS, {111: 1, 120: 1})
FLOW = {"from": member(111), "to": member(120), "messages_per_s": 50, "bytes": 2425}
CUT = {"at_s": 2, "do": "cut", "link": member("110#12")}
SKEW = {"at_s": 2, "do": "skew_clock", "nodes": [member("120/host-1")], "offset_s": 0.5}


def check(history):
    file = TMP / "checked.jsonl"
    file.write_text("".join(json.dumps(it) + "\n" for it in history))
    return tessa("lab", "check", file).returncode


def is_altered(line):
    return line["type"] == "ack" and line["seq"] > 150 and line["seq"] % 10


cases = {"no fault": []} if CONTROL else {"a cut of another member's only link": [CUT], "a clock 0.5 s off": [SKEW]}
passed = []
for name, events in cases.items():
    _, history = lab_run(NETWORK, "sound", duration_s=10, load={"flows": [FLOW]}, events=events)
    altered = [it | {"type": "unknown"} if is_altered(it) else it for it in history]
    unknown = sum(it["type"] == "unknown" for it in altered)
    if check(history) != 0 or unknown < 200:
        unsure(f"no sound history to begin with, for {name}")
    code = check(altered)
    if code not in (0, 1):
        unsure(f"the checker could not read the history of {name}")
    passed += [f"{unknown} unknown after {name}"] * (code == 0)
verdict(passed, "exit 1 for each history", f"broken histories that passed: {'; '.join(passed) or 'none'}")
