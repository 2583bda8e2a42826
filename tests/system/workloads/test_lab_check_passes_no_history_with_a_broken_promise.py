"""`lab check` must not exit with 0 for a file that shows a broken promise.

The history of a sound run with one cut is changed in three ways. Each file must be called broken (1) or bad input (2).
Control: the same breaks in the forms that the checker knows.
"""

import json

import pytest

from harness.commands import tessa
from harness.setting import CONTROL, WORK, write
from harness.verdict import Fault, judge_faults, need

CORE, PAYER, PAYEE = "1-ff00:0:1", "1-ff00:1:1", "1-ff00:1:2"


def passes(lines: list[dict]) -> bool:
    history = write("changed", "".join(json.dumps(it) + "\n" for it in lines))
    return tessa("lab", "check", history, check=False).returncode == 0


@pytest.mark.xfail(raises=Fault, strict=False, reason="LM-6: the checker skips what it does not expect")
def test_lab_check_passes_no_history_with_a_broken_promise() -> None:
    members = {CORE: {"core": True, "endpoints": 0, "replicas": 1}}
    members |= {it: {"endpoints": 1, "replicas": 1} for it in (PAYER, PAYEE)}
    ends = [f"{PAYER}-A#1", f"{PAYEE}-A#1", f"{PAYEE}-A#2"]
    links = [{"a": f"{CORE}-A#{n}", "b": it, "linkAtoB": "CHILD", "latency_ms": n} for n, it in enumerate(ends, 1)]
    scenario = {
        "topology": str(write("pair.topo", json.dumps({"ASes": members, "links": links}))),
        "duration_s": 6,
        "load": {"messages_per_s": 0, "flows": [{"from": PAYER, "to": PAYEE, "messages_per_s": 100, "bytes": 256}]},
        "events": [{"at_s": 3, "do": "cut", "link": f"{PAYEE}#1"}],
    }
    words = "lab", "run", write("pair.yaml", json.dumps(scenario)), "--history", WORK / "history"
    # On a busy machine a run can break the second, and its history is then of no use here.
    need(any(tessa(*words, check=False).returncode == 0 for _ in range(5)), "no run kept its promises")
    sound = [json.loads(it) for it in (WORK / "history").read_text().splitlines()]
    need(passes(sound), "the sound history does not pass")
    early, near = (next(it for it in sound if (it["type"], it.get("seq")) == ("deliver", seq)) for seq in (20, 400))
    *body, end = sound

    refusal = {key: early[key] for key in ("t", "flow", "seq", "due")} | {"type": "refuse"}
    unacknowledged = [it for it in body if (it["type"], it.get("seq")) != ("ack", 20)]
    doubled = [*body, early, end]
    late = [it | {"t": it["t"] + 1_500_000_000} if it is near else it for it in sound]
    cases = {
        'a message that was "not sent", but delivered and acknowledged too': [
            *(unacknowledged if CONTROL else body),
            refusal,
            end,
        ],
        "a second run with a doubled message, after the first one's end line": doubled if CONTROL else sound + doubled,
        "a message 1.5 s late after a cut, with no start line": [it for it in late if CONTROL or it["type"] != "start"],
    }
    judge_faults([passes(lines) and f"it passed {what}" for what, lines in cases.items()], "it passed none")
