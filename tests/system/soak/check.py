"""Holds a record of `load.py` against the promises to clients. It shares no code with the product.

    python3 tests/system/soak/check.py DIR

All times are of one machine's clock. Rules on loss, repeats and content hold whatever the faults.
Rules on time and on needless failures are excused only by the faults that they name.
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

LATENESS_S = 2
# What the recorder's own loop may add to a time that it notes.
SLACK_S = 0.4
# A flow that has lost every path waits for a lookup, which has so long after the last fault (L6).
LOOKUP_S = 5
POLICIES = {"policy", "policies"}
HARMLESS = {"follower", *POLICIES}
NETWORK = {"kill_node", "pause_node", "cut", "lossy", "degrade", "shuffle"}
# These hit every path. Any other fault alone leaves one (F1), or ends with the host at work again (M9).
EVERY_PATH = {"degrade", "shuffle", "isolate"}
STATUS = {"acknowledged": 200, "not_sent": 503, "unknown": 504, "refused": 507}


def read_lines(*files):
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def copy_flaws(lines, copies):
    """Each line has one copy. A try that settled late may have one more, from the time when it was unknown."""
    by_try = defaultdict(list)
    for it in copies:
        del it["position"]
        by_try[it["direction"], it["key"]].append(it)
    for line in lines:
        ours = by_try.pop((line["direction"], line["key"]), [])
        final = [it for it in ours if it["outcome"] != "unknown"]
        if final != [line] * (line["outcome"] != "unknown") or not ours or len(ours) > len(final) + 1:
            yield line, ours
    yield from by_try.values()


class Record:
    def __init__(self, folder):
        self.events, self.by_id = defaultdict(list), defaultdict(lambda: defaultdict(list))
        for line in (folder / "history.jsonl").read_text().splitlines():
            event = json.loads(line)
            self.events[event["event"]].append(event)
            self.by_id[event.get("id")][event["event"]].append(event)
        self.setup = self.events["setup"][0]
        self.names = {address[:-2]: name for name, address in self.setup["hosts"].items()}
        self.audit_ids, self.copy_flaws = Counter(), []
        for file in folder.glob("*.lines"):
            lines = read_lines(file)
            self.copy_flaws += copy_flaws(lines, read_lines(file.with_suffix(".audit")))
            for line in lines:
                self.audit_ids[line["id"]] += 1
                self.by_id[int(line["key"].split("-")[0])]["audit_" + line["direction"]].append(line)

    def faults(self, start, end, hosts):
        """The faults of the network and of these hosts that were in force at some time in between."""
        return [
            it
            for it in self.events["fault"]
            if it["began"] <= end and it["at"] >= start and (it["kind"] in NETWORK or it["target"] in hosts)
        ]

    def felt(self, start, end, hosts):
        """The faults that a message can feel: those of its time, and earlier ones that may have left it no path."""
        recent = self.faults(start - LOOKUP_S, end, hosts)
        harmful = [it for it in recent if it["kind"] not in HARMLESS]
        has_one_way = "strict" in hosts or any(it["kind"] in POLICIES for it in recent)
        may_strand = sum(it["kind"] in NETWORK for it in harmful) + has_one_way > 1
        return [
            it
            for it in harmful
            if it["at"] >= start - SLACK_S or it["kind"] in EVERY_PATH or it["kind"] in NETWORK and may_strand
        ]


def message(record, sent):
    seen = record.by_id[sent["id"]]
    own = [sent["host"]]
    hosts = own + [record.names[it[:-2]] for it in sent["to"]]
    if len(seen["ended"]) > 1:
        yield "M2 a send has two outcomes"
    if not seen["ended"]:
        if not any(it["kind"] == "kill" for it in record.faults(sent["at"], sent["at"] + 30, own)):
            yield "M2 a send has no outcome"
        ended = {"outcome": "no_reply", "at": sent["at"] + 30}
    else:
        ended = seen["ended"][0]
    outcome, got = ended["outcome"], [it for it in seen["got"] if not it.get("declines")]
    if sent["kind"] == "library" and not sent["size"]:
        return
    handed = seen["head"] or got
    if len(handed) > 1:
        yield "M1 G2 handed over twice"
    if outcome == "acknowledged" and not any(it["accepts"] for it in got):
        yield "M1 G1 acknowledged, but not taken" + " (early answer: GW-6)" * (sent["manner"] == "early")
    if outcome in ("not_sent", "refused") and handed:
        yield "M2 G1 not sent, but handed over"
    if outcome == "not_sent" and not ended["reason"]:
        yield "M2 not sent, with no reason"
    for it in got:
        if it.get("digest") != sent.get("digest") or not it.get("intact", True):
            yield "M1 damaged"
        if it.get("size", sent["size"]) != sent["size"]:
            yield "M1 of another length"
        if it["to"] not in sent["to"] or it.get("sender") != sent.get("sender"):
            yield "M6 wrong sender or receiver"
    if "status" in ended and ended["status"] != STATUS[outcome]:
        yield "G1 status and outcome differ"
    if ended.get("to") and any(it["to"] != ended["to"] for it in handed):
        yield "G6 the reply names another instance"
    if record.setup["forbidden"].get(sent["host"]) in ended.get("networks", []):
        yield "B14 M4 a reply names a forbidden network"
    if sent["kind"] == "gateway":
        yield from audit(record, sent, ended, seen)
    yield from timing(record, sent, ended, handed, hosts)


def timing(record, sent, ended, handed, hosts):
    outcome, began = ended["outcome"], ended.get("began", sent["at"])
    if sent["kind"] == "gateway":
        # The timeout counts from when the gateway reads the request.
        pauses = [it["at"] for it in record.faults(began, began + 0.05, hosts[:1]) if it["kind"] == "pause"]
        began = max([began, *pauses])
    deadline = began + sent["timeout"]
    own = {it["kind"] for it in record.faults(sent["at"] - 0.1, ended["at"], hosts[:1]) if it["kind"] not in NETWORK}
    # `send` takes its files in turn, and the library's client may begin one that it never reports.
    is_dated = sent["kind"] == "gateway" or "began" in ended
    hint = " (client hung up: GW-1)" * bool(sent.get("hangs_up") and outcome == "no_reply")
    for it in handed:
        is_paused = any(fault["kind"] == "pause" for fault in record.faults(it["at"] - 0.1, it["at"], hosts[1:]))
        at = it.get("limit", it["at"])
        if is_dated and at > deadline + LATENESS_S + 0.05:
            yield "M3 G4 G5 may be handed over more than 2 s past the deadline" + hint
        elif ended.get("ask_after") and at > ended["ask_after"]:
            yield "M3 may be handed over after ask_after"
        if it.get("late") or it["at"] > at + SLACK_S:
            yield "M3 G4 handed over after its limit" + " (paused: GW-17)" * is_paused
        if it.get("type", f"x/{sent['id']}") != f"x/{sent['id']}":
            yield "G2 wrong Content-Type"
    if outcome == "unknown" and not ended["ask_after"]:
        yield "G1 unknown without ask_after"
    # A gateway's reply waits for an answer that comes late.
    grace = LATENESS_S if sent["kind"] == "gateway" else 1
    if is_dated and outcome != "no_reply" and "pause" not in own and ended["at"] > deadline + grace + SLACK_S:
        yield "M10 G5 the outcome came after the timeout"
    if outcome == "no_reply" and sent["kind"] == "gateway" and "kill" not in own and not hint:
        yield "G7 no reply" + " (planned restart: GW-11)" * ("restart" in own)
    if sent["timeout"] < 2.5 or sent["size"] > 70_000 or outcome == "no_reply":
        return
    faults = record.felt(began, ended["at"], hosts)
    kinds = {it["kind"] for it in faults}
    wanted = {"fail": "unknown", "mute": "unknown", "drop": "unknown", "decline": "not_sent"}
    wanted = wanted.get(sent["manner"], "acknowledged")
    is_slow = handed and handed[0]["at"] > began + 1 + SLACK_S
    if not faults and outcome != wanted:
        yield f"M7 G3 {outcome} with no fault"
    elif not faults and is_dated and is_slow:
        yield "F1 F2 a message took more than a second with no fault"
    elif kinds == {"restart"} and outcome == "unknown" != wanted:
        # One that reached the successor just before its deadline left the application no time.
        if not handed or handed[0]["at"] < deadline - 0.3 - SLACK_S:
            yield "G7 M8 unknown after a planned restart"
    elif len(faults) == 1 and kinds <= NETWORK - EVERY_PATH and is_dated and sent["host"] != "strict":
        # A policy that is in force may forbid the only way round.
        if any(it["kind"] in POLICIES for it in record.faults(began, ended["at"], hosts[:1])):
            return
        if outcome != wanted or is_slow:
            yield "F1 F2 one fault cost more than a second"


def audit(record, sent, ended, seen):
    lines, outcome = seen["audit_sent"], ended["outcome"]
    if len(lines) > 1 or not lines and (outcome not in ("no_reply", "refused") or seen["head"]):
        yield "G9 G10 the sender has not exactly one line"
    for line in lines:
        if outcome not in ("no_reply", "unknown", line["outcome"]):
            yield "G9 the sender's line and the reply differ"
        if line["outcome"] == "not_sent" and seen["head"]:
            yield "G9 the sender's line says not sent, but it was handed over"
        if seen["head"] and not line["networks"]:
            yield "G9 the sender's line has no networks"
    taken = [it for it in seen["audit_received"] if it["outcome"] != "not_sent"]
    if len(taken) > 1 or any(head["to"] not in [it["to"] for it in taken] for head in seen["head"]):
        yield "G9 G10 the receiver has not exactly one line"
    if any(it["networks"] is None for it in taken):
        yield "G9 the receiver's line has no networks"
    for line in lines + taken:
        if line["digest"] not in (None, sent["digest"]):
            yield "G9 wrong digest"
        if line["outcome"] == "acknowledged" and sent["manner"] != "early" and not seen["got"]:
            yield "G9 a line says acknowledged, but it was not taken"
        if record.setup["forbidden"].get(sent["host"]) in (line["networks"] or []):
            yield "B14 M4 a line names a forbidden network"
    if taken and outcome == "acknowledged" and not set(taken[0]["networks"] or []) <= set(ended["networks"]):
        yield "M5 the reply omits a network that the receiver saw"


def stream(record, opened):
    ends = record.by_id[opened["id"]]["stream_end"]
    if len({it["side"] for it in ends}) < len(ends):
        yield "C3 the server got one connection twice (CLI-2)"
    for it in ends:
        if not it["is_prefix"]:
            yield "C3 a stream has wrong bytes"
        if it["end"] == "closed" and it["size"] != opened[it["side"]]:
            yield "C4 a transfer was cut short, and ended in order"
        faults = record.faults(opened["at"] - SLACK_S, it["at"], ["serve", "connect"])
        stops = [fault for fault in faults if fault["kind"] in ("kill", "restart")]
        if it["end"] == "hung":
            yield "C3 C4 a connection hung"
        elif it["end"] == "reset" and not stops:
            yield "C3 a connection was reset though both ends ran" + " (at its start: CLI-11)" * (len(ends) == 1)


def whole(record):
    for it in record.events["exit"]:
        # `recv` ends its present message first, and then reports the signal as a shell would.
        terminated = 128 + 15 if it["host"] == "recv" else -15
        if not it["expected"] or it["code"] not in (0, -9, terminated):
            yield "a program ended by itself, or badly", it
    for it in record.events["send_exit"]:
        code = 3 if "unknown" in it["outcomes"] else int("not_sent" in it["outcomes"])
        if it["code"] != code or len(it["outcomes"]) != it["files"]:
            yield "C1 wrong exit status or lines", it
    for it in record.events["forbidden_packets"]:
        if any(it["counts"]):
            yield "B14 M4 packets passed a router to a forbidden network", it
    for name, times in record.audit_ids.items():
        if times > 1:
            yield "G9 two lines have one id", name
    for it in record.copy_flaws:
        yield "G9 G10 the follower has not exactly one true copy", it
    for it in record.events["got"]:
        if it["id"] and not record.by_id[it["id"]]["sent"]:
            yield "M6 a message that nobody sent", it
    # An empty message has no id, so those of each flow are counted.
    least, most = Counter(), Counter()
    for it in record.events["sent"]:
        if it["kind"] == "library" and not it["size"]:
            outcomes = [end["outcome"] for end in record.by_id[it["id"]]["ended"]]
            least[it["sender"], it["to"][0]] += outcomes == ["acknowledged"]
            most[it["sender"], it["to"][0]] += outcomes != ["not_sent"]
    got = Counter((it["sender"], it["to"]) for it in record.by_id[0]["got"])
    for flow in most | got:
        if not least[flow] <= got[flow] <= most[flow]:
            yield "M1 M2 empty messages are miscounted (MSG-1)", (flow, least[flow], got[flow], most[flow])


def report(folder):
    """Prints what happened, and two cases of each broken rule. Returns a rule for each case."""
    record = Record(folder)
    broken = list(whole(record))
    for judge, kind in (message, "sent"), (stream, "stream"):
        for it in record.events[kind]:
            broken += [(rule, it) for rule in judge(record, it)]
    outcomes = Counter(f"{record.by_id[it['id']]['sent'][0]['kind']} {it['outcome']}" for it in record.events["ended"])
    outcomes += Counter(f"tunnel {it['end']}" for it in record.events["stream_end"])
    print("outcomes:", dict(sorted(outcomes.items())))
    print("faults:", dict(Counter(it["kind"] for it in record.events["fault"])))
    shown = Counter()
    for rule, case in broken:
        shown[rule] += 1
        if shown[rule] <= 2:
            print(f"\n{rule}: {case}")
            if isinstance(case, dict) and "id" in case:
                later = [it for kind, its in record.by_id[case["id"]].items() for it in its if it is not case]
                near = record.faults(case["at"] - 4, case["at"] + 6, record.setup["hosts"])
                print(*(f"    {it}" for it in later + near), sep="\n")
    return [rule for rule, _ in broken]


if __name__ == "__main__":
    rules = Counter(report(Path(sys.argv[1])))
    print(f"FAULT: {dict(rules)}" if rules else "HELD")
    sys.exit(bool(rules))
