"""Judges the record that `load.py` wrote, and then doctored copies of it, each of which must break its rule.

python check.py FOLDER [KEY]     judges a kept record again, or prints one key's story
"""

import hashlib
import json
import sys
from collections import Counter, defaultdict
from copy import deepcopy
from datetime import datetime
from pathlib import Path

VERDICTS = "acknowledged", "rejected"
STATUSES = {"acknowledged": [200], "rejected": [424], "not_sent": [503], "unknown": [202, 504]}
# How long a reload may take, a key may stay open after the last fault, and a payment may be late. The application
# itself takes up to 1.2 s, and its proxy 7 s.
RELOAD_S, SETTLE_S, LATE_S = 1.5, 80, 2.5


def answer_of(key):
    return (f"{key};" * 4000)[: [0, 40, 600, 600, 12_000][int(key[1:]) // 10 % 5]]


def short(text):
    return hashlib.sha256(text.encode()).hexdigest()[:12]


def unix(text):
    return datetime.fromisoformat(text).timestamp()


def by(field, events):
    groups = defaultdict(list)
    for it in events:
        groups[it.get(field)].append(it)
    return groups


class World:
    """What happened outside any one key."""

    def __init__(self, events):
        self.of = by("event", events)
        self.hosts = self.of["setup"][0]["hosts"]
        self.ports = {it["port"]: name for name, it in self.hosts.items()}
        self.phases = defaultdict(lambda: 1e18, {it["name"]: it["at"] for it in self.of["phase"]})
        self.policies, self.names = by("host", self.of["policy"]), by("host", self.of["name"])
        self.faults = by("target", self.of["fault"])

    def hit(self, hosts, kinds, began, ended):
        faults = (it for host in hosts for it in self.faults[host] if it["kind"] in kinds.split())
        return any(it["began"] <= ended and began <= it["at"] for it in faults)

    def forbidden(self, host, began, ended):
        """The network that a host forbade for all that time, if any."""
        before = [it for it in self.policies[host] if it["at"] < began - RELOAD_S][-1:]
        during = [it for it in self.policies[host] if began - RELOAD_S <= it["at"] <= ended]
        each = {it["forbids"] for it in before + during}
        return each.pop() if len(each) == 1 else None

    def member(self, host):
        return self.hosts[host]["address"].partition(",")[0]


def judge_world(world):
    for it in world.of["exit"]:
        if not it["expected"] or it["code"] not in (0, -9):
            yield "a gateway crashed", it
    for it in world.of["health"]:
        # This one is true until the operator settles the keys that were open in a restored log.
        alarms = [line for line in it["text"].splitlines() or [""] if "open when this log was copied" not in line]
        if it["status"] != 200 and alarms:
            yield f"O3: an alarm outlasts its fault: {it['text'][:40]}", it | {"gauges": None}
    for it in world.of["wire"]:
        source, to, at = world.ports.get(it["source"]), world.ports.get(it["to"]), it["at"]
        if not (source and to) or world.hit([source, to], "pause", at - RELOAD_S, at):
            continue
        if it["kind"] < 9 and world.forbidden(source, at, at) in it["networks"]:
            yield "M3 wire: a packet crosses what its sender forbids", it | {"source": source, "to": to}
        if world.forbidden(to, at, at) in it["networks"]:
            if it["kind"] >= 9:
                yield "M3 wire: a reply crosses what its caller forbids", it | {"source": source, "to": to}
            elif it["kind"] == 2 and it["is_answer"] and to[0] == "p":
                yield "A3 wire: an answer crosses what its payer forbids", it | {"source": source, "to": to}
    for it in world.of["name"]:
        moves = [move for move in world.of["move"] if move["began"] < it["at"]][-1:]
        if any(
            m["code"] == 0 and m["at"] < it["began"] - 15 and it["member"] not in (None, m["member"]) for m in moves
        ):
            yield "N2: a name is 15 s out of date", it
    for listed in by("log", world.of["listed"]).values():
        if [it["n"] for it in listed] != sorted({it["n"] for it in listed}):
            yield "K7: outcomes are out of order", listed[0]
    for lines in by("host", world.of["audit"]).values():
        if len({it["id"] for it in lines}) < len(lines):
            yield "W7: audit lines share an id", lines[0]


def judge_key(world, story, stories):
    of = by("event", story)
    key, booked, asked = of["key"][0], of["booked"], of["asked"]
    posts = [it for it in asked if it["op"] == "post"]
    told = [it for it in asked if "outcome" in it["reply"] and it["op"] != "other_body"]
    own = [it for it in told if it["op"] not in ("foreign", "inherited")]
    payer = next(it["host"] for it in asked if it["op"] != "foreign")
    first, truth = min(it["began"] for it in asked), booked[0]["outcome"] if booked else None
    voids = [it for it in asked if it["op"] in ("delete", "foreign") and it["began"] < world.phases["last"]]
    settled = [it for it in of["settle"] if it["code"] == 0]
    stored = [it for it in own if it["reply"].get("stored")]

    def is_booked_within(deadline):
        later = [it["began"] for it in posts if it["query"].get("deadline", "") > deadline]
        return any(it["at"] < min(later, default=1e18) or (it["deadline"] or "A") <= deadline for it in booked)

    if len(booked) > 1:
        yield "K1: booked twice" + ", once forgotten" * (booked[-1]["at"] > world.phases["forgotten"])
    if any(it["digest"] != key["digest"] for it in booked):
        yield "M1: another body is booked"
    for it in asked:
        outcome, took = it["reply"].get("outcome"), it["at"] - it["began"]
        if it["op"] == "post" and it["status"] not in STATUSES.get(outcome, [None, 404, 421, 507]):
            yield f"K2: a POST gets {it['status']} with {outcome}"
        if it["op"] == "other_body" and outcome and not voids:
            yield "K3: another body gets an outcome"
        limit = max(it["query"].get("wait", max(it["query"].get("timeout", 0) + 2, 5)), 2) + 5
        if took > limit and not world.hit([it["host"]], "pause restart kill power restore", it["began"], it["at"]):
            yield "K16: a reply is late"
        is_known = it["op"] != "inherited" and any(was["at"] < it["began"] for was in own)
        if it["status"] == 404 and is_known and it["began"] < world.phases["forgotten"]:
            yield "W2: a key is lost"
    for it in told:
        reply, outcome = it["reply"], it["reply"]["outcome"]
        when = ", once forgotten" * (it["began"] > world.phases["forgotten"]) + ", restored" * (it["op"] == "inherited")
        before = [was["reply"] for was in own if was["at"] < it["began"] and it in own]
        if outcome in VERDICTS and (outcome != truth or booked[0]["at"] > it["at"]):
            yield f"K2: a false {outcome}{when}"
        if outcome == "not_sent" and is_booked_within(reply["deadline"]):
            proxy = ", after a proxy's 503" * any(seen["manner"] == "retry" for seen in of["seen"])
            yield f"K2: a false not_sent{proxy or ', by the operator' * bool(settled) or when}"
        has_crashed = world.hit([payer], "kill power restore", first, it["at"])
        if any(was["outcome"] in VERDICTS and was["outcome"] != outcome for was in before):
            yield f"K2: a verdict becomes {outcome}{when or ', after a crash' * has_crashed}"
        is_void = any(was["outcome"] == "not_sent" and was["deadline"] >= reply["deadline"] for was in before)
        if is_void and outcome != "not_sent":
            yield f"K2: not_sent becomes {outcome}{when}"
        if outcome == "not_sent" and reply["deadline"] < it["query"].get("deadline", ""):
            yield "K4: not_sent does not cover the request's deadline"
        if outcome == "not_sent" and it["op"] in ("delete", "foreign") and booked:
            yield f"K5: booked, though DELETE says not_sent{when}"
        if reply.get("stored") and it["op"] == "post" and "timeout" not in it["query"]:
            yield from ["Q3: stored, but not until the deadline"] * (reply["deadline"] < it["query"]["deadline"])
        answer, expected = reply.get("answer"), answer_of(key["key"])
        if answer and "missing" not in answer and (answer.get("body") != short(expected) or outcome not in VERDICTS):
            yield "A1: a wrong answer"
        if outcome in VERDICTS and expected and not answer and not of["settle"]:
            yield "A2: an answer is lost with no cause"
        forbidden = world.forbidden(it["host"], first, it["at"])
        if forbidden in reply["networks"]:
            yield "M3: a reply lists a forbidden network" + ", estimated" * bool(reply.get("estimated"))
        if forbidden in (answer or {}).get("networks", []):
            yield "A3: an answer lists a forbidden network"
        if outcome in VERDICTS and booked and not reply["to"].startswith(world.member(booked[0]["host"]) + ","):
            yield f"K2: `to` names another member{when}"
    if key["route"] != "name" and any(it["host"] not in key["route"] for it in booked):
        yield "K8: an instance that was not named is paid"
    for it in (it for it in of["seen"] if it["method"] == "POST"):
        sent, at = [post for post in posts if post["began"] < it["at"]], it["at"]
        ends = [offered_until(post) for post in sent]
        if at > max(ends, default=0) + LATE_S and not world.hit([payer, it["host"]], "pause clock restart", first, at):
            yield "K11: handed over late"
        shown = (
            {name["member"] for name in world.names[payer] if at - 3 < name["at"] < at + 1}
            if key["route"] == "name"
            else set()
        )
        is_paused = world.hit([payer, it["host"]], "pause", at - 3, at)
        if shown and not shown & {None, world.member(it["host"])} and not is_paused and at < world.phases["last"]:
            yield "N6: a former owner is paid 3 s after the payer knew"
        lead = [was for was in stories.get(key.get("after"), []) if was["event"] == "booked" and was["at"] < at]
        if "after" in key and "acknowledged" not in [was["outcome"] for was in lead]:
            yield "Q6: a follower leaves before its lead is acknowledged"
    for it in settled:
        is_one_try = len({post["query"].get("deadline") for post in posts}) == 1
        if it["word"] == "not_sent" and is_one_try and any(was["host"] == it["host"] for was in booked):
            yield "K14: booked, though the operator has settled it as not_sent"
    for it in of["listed"] + [it for it in of["audit"] if it["host"][0] == "p"]:
        is_false = is_booked_within(it["deadline"]) if it["outcome"] == "not_sent" else it["outcome"] != truth
        if is_false and it["outcome"] != "unknown":
            yield f"{'K7' if it['event'] == 'listed' else 'W7'}: a false {it['outcome']} is in the {it['event']} lines"
    for host, lines in by("host", of["audit"]).items():
        verdicts = Counter(it["deadline"] * (host[0] in "lc") for it in lines if it["outcome"] in VERDICTS)
        if max(verdicts.values(), default=0) > 1:
            yield "W7: a try has two verdicts in one audit record"
        if any(it["digest"] not in (None, key["digest"]) for it in lines):
            yield "W7: a wrong digest"
    for it in booked:
        is_excused = it["at"] > world.phases["last"] or world.hit([it["host"]], "restore", first, it["at"])
        if it["host"] not in by("host", of["audit"]) and not is_excused:
            yield "W7: the receiver's audit record lacks a booked payment"
    for last in (it["reply"] for it in own if world.phases["last"] < it["began"] < world.phases["forgotten"]):
        outcome = last["outcome"]
        if outcome == "unknown" and "to be acknowledged" not in last["reason"]:
            yield "K10: it never settles" + ", stored" * bool(last.get("stored"))
        for event in ("listed", "audit") if outcome != "unknown" else ():
            if outcome not in [it["outcome"] for it in of[event] if it["host"] == payer]:
                yield f"{'K7' if event == 'listed' else 'W7'}: the {event} lines lack an outcome"
        if (last.get("answer") or {}).get("missing") not in (None, "unreadable"):
            yield "A2: an answer never comes"
        ended = [it["at"] for it in of["listed"] if it["deadline"] == last["deadline"] and it["log"] == key["log"]]
        until = max((unix(it["reply"]["deadline"]) for it in stored), default=0)
        is_excused = voids or of["settle"] or any(it in (last["reason"] or "") for it in ("it follows", "given to"))
        if outcome == "not_sent" and min(ended, default=1e18) < until - 25 and not is_excused:
            yield "Q2: a stored message ends early"


def offered_until(post):
    query = post["query"]
    return min(unix(query["deadline"]) if "deadline" in query else 1e18, post["began"] + query.get("timeout", 1e18))


def doctorings(world):
    """The start of a rule, and a change to a plainly acknowledged key's events that must break it."""

    def last(of):
        return [it for it in of["asked"] if world.phases["last"] < it["began"]][0]

    def drop_stored(of):
        of["asked"][0]["reply"] |= {"outcome": "unknown", "stored": True, "deadline": "2200-01-01T00:00:00.000Z"}
        last(of)["reply"] |= {"outcome": "not_sent", "deadline": of["listed"][0]["deadline"]}

    def void(of):
        last(of).update(op="delete")
        last(of)["reply"].update(outcome="not_sent")

    def overrule(of):
        of["settle"].append({"event": "settle", "code": 0, "word": "not_sent", "host": of["booked"][0]["host"]})

    return {
        "K1: booked twice": lambda of: of["booked"].append(of["booked"][0]),
        "M1": lambda of: of["booked"][0].update(digest="x"),
        "K2: a false acknowledged": lambda of: of["booked"].clear(),
        "K2: a false rejected": lambda of: last(of)["reply"].update(outcome="rejected"),
        "K2: a false not_sent": lambda of: last(of)["reply"].update(outcome="not_sent"),
        "K2: a verdict becomes": lambda of: last(of)["reply"].update(outcome="unknown", reason=""),
        "K2: not_sent becomes": lambda of: of["asked"][0]["reply"].update(outcome="not_sent"),
        "K2: a POST gets": lambda of: of["asked"][0].update(status=503),
        "K2: `to`": lambda of: last(of)["reply"].update(to="9-9,x"),
        "K3": lambda of: of["asked"].append(of["asked"][0] | {"op": "other_body"}),
        "K5": void,
        "K7: a false": lambda of: of["listed"][0].update(outcome="not_sent"),
        "K7: the listed": lambda of: of["listed"].clear(),
        "K8": lambda of: of["booked"][0].update(host="p1"),
        "K10": lambda of: last(of)["reply"].update(outcome="unknown", reason=""),
        "K11": lambda of: of["asked"][0]["query"].update(timeout=-9),
        "K14": overrule,
        "K16": lambda of: last(of).update(at=last(of)["at"] + 63),
        "A1": lambda of: last(of)["reply"]["answer"].update(body="x"),
        "A2: an answer is lost": lambda of: last(of)["reply"].update(answer=None),
        "A2: an answer never": lambda of: last(of)["reply"].update(answer={"missing": "undelivered"}),
        "Q2": drop_stored,
        "Q6": lambda of: of["key"][0].update(after="k0"),
        "N6": lambda of: (of["key"][0].update(route="name"), of["seen"][0].update(host="p1")),
        "W2": lambda of: last(of).update(status=404, reply={}),
        "W7: a try has two": lambda of: of["audit"].extend(of["audit"]),
        "W7: a wrong digest": lambda of: of["audit"][0].update(digest="x"),
        "W7: the audit": lambda of: of["audit"].clear(),
    }


def missed_doctorings(world, stories, sound):
    def is_plain(story):
        of = by("event", story)
        asked = [it for it in of["asked"] if it["began"] < world.phases["forgotten"]]
        is_paid = all(it["status"] == 200 and it["reply"].get("answer") for it in asked) and not of["settle"]
        return is_paid and [it["op"] for it in asked] == ["post", "get", "get"]

    plain, changes = [it for it in sound if is_plain(it)][:20], doctorings(world)
    caught = set()
    for rule, change in changes.items():
        for story in plain:
            change(of := by("event", deepcopy(story)))
            broken = judge_key(world, [it for kind in of.values() for it in kind], stories)
            caught |= {rule for it in broken if it.startswith(rule)}
    p1, l1 = (world.hosts[it]["port"] for it in ("p1", "l1"))
    base = [world.of["setup"][0], {"event": "policy", "at": 0, "host": "p1", "forbids": "X"}]
    packet = {"event": "wire", "at": 9, "networks": ["X"], "source": l1, "to": p1, "kind": 2, "is_answer": True}
    move = {"event": "move", "began": 0, "at": 1, "code": 0, "member": "Y"}
    added = {
        "M3 wire: a packet": [packet | {"source": p1, "to": l1}],
        "M3 wire: a reply": [packet | {"kind": 10}],
        "A3 wire": [packet],
        "a gateway crashed": [{"event": "exit", "expected": False, "code": -6}],
        "O3": [{"event": "health", "status": 503, "text": ""}],
        "N2": [move, {"event": "name", "began": 30, "at": 31, "member": "Z"}],
        "K7: outcomes are": world.of["listed"][:1] * 2,
        "W7: audit lines share": world.of["audit"][:1] * 2,
    }
    caught |= {rule for rule, more in added.items() for it, _ in judge_world(World(base + more)) if it.startswith(rule)}
    print(f"doctored records caught: {len(caught)} of {len(changes) + len(added)}")
    return sorted({*changes, *added} - caught)


def read(folder):
    return [json.loads(line) for line in (Path(folder) / "history.jsonl").read_text().splitlines()]


def report(folder):
    """Returns the rules that were broken, and those whose doctored records passed."""
    events = read(folder)
    world, stories, found, sound = World(events), by("key", events), defaultdict(list), []
    del stories[None]
    for rule, event in judge_world(world):
        found[rule].append(event | {"at": round(event["at"] - events[0]["at"], 2)})
    for key, story in stories.items():
        for rule in (broken := set(judge_key(world, story, stories))):
            found[rule].append(key)
        sound += [] if broken else [story]
    print({event: len(each) for event, each in world.of.items()})
    print(dict(Counter(f"{it['status']} {it['reply'].get('outcome')}" for it in world.of["asked"])))
    for rule, cases in sorted(found.items()):
        print(f"BROKEN {rule}: {len(cases)}, as {cases[: 4 if isinstance(cases[0], str) else 1]}")
    missed = missed_doctorings(world, stories, sound)
    return [f"{rule} ({len(cases)})" for rule, cases in sorted(found.items())], missed


def show(folder, key):
    events = read(folder)
    for it in events:
        if it.get("key") == key or key == "faults" and it["event"] in ("fault", "policy", "move", "phase"):
            times = {name: round(it[name] - events[0]["at"], 3) for name in ("at", "began") if name in it}
            reply = {name: value for name, value in it.get("reply", {}).items() if value and name not in ("key", "log")}
            print(*(value for name, value in (it | times | {"reply": reply}).items() if name not in ("digest", "log")))


if __name__ == "__main__":
    show(*sys.argv[1:]) if sys.argv[2:] else report(sys.argv[1])
