"""Judges the record that `snapshots.py` wrote, and then doctored copies of it, each of which must break its rule.

python -m record.truth FOLDER...      judges kept records again, and adds up their counts
python -m record.truth FOLDER KEY     prints one key's story
"""

import sys
from collections import Counter, defaultdict
from copy import deepcopy
from pathlib import Path

from record import receipts
from record.check import STATUSES, VERDICTS, answer_of, by, read, short, unix

# What a request gets with no outcome: no reply, or the manual's refusals of a request that is well formed.
REFUSALS = None, 404, 421, 428, 500, 507


class World:
    def __init__(self, events):
        self.of = by("event", events)
        self.stories = {key: by("event", story) for key, story in by("key", events).items() if key}
        self.losses, self.replaced = by("host", self.of["lost"]), by("host", self.of["replaced"])
        self.invoices = by("invoice", self.of["key"])

    def judge(self, of):
        """The rules that one key's events break."""
        return judge_key(self, of)

    def judge_all(self):
        """The rules that no one key breaks, each with where."""
        for it in self.of["exit"]:
            if not it["expected"] or it["code"] not in (0, -9):
                yield "a gateway crashed", it["host"]

    def doctorings(self):
        return doctorings()

    def count(self):
        return count(self)

    def phase(self, name, of):
        """When that phase began for a key."""
        return min(it["at"] for it in self.of["phase"] if it["name"] == name and it["at"] > of["key"][0]["at"])

    def has_lost(self, host, began, ended):
        """Whether a disk has lost any of what it got between those times."""
        return any(it["since"] <= ended and began <= it["at"] for it in self.losses[host])

    def is_beyond_the_promise(self, of):
        """One of the manual's limits: both the payer, and a receiver with no ledger, have lost the key."""
        key, seen = of["key"][0], [it["at"] for it in of["seen"] if it["host"] == "r1"]
        return any(self.has_lost("r1", at, at) and self.has_lost(key["payer"], key["at"], at) for at in seen)

    def why_open(self, key):
        """Why the manual leaves it to an operator to end this key, if it does."""
        (key,), asked = self.stories[key]["key"], self.stories[key]["asked"]
        is_replaced = any(it["log"][:16] == key["log"][:16] for it in self.replaced[key["payer"]])
        if is_replaced and key["instances"] not in (["l1"], ["l1", "l2"], ["l2", "l1"]):
            return "its payer's log was replaced, and its instances share no ledger"
        # A payer that has not heard of the new log yet makes its offer to the old one.
        is_stale = any("another log or ledger now" in (it["told"].get("reason") or "") for it in asked)
        if "r1" in key["instances"] and any(key["at"] < it["at"] or is_stale for it in self.replaced["r1"]):
            return "a receiver with no ledger had its log replaced"


def judge_key(world, of):
    key, booked, asked = of["key"][0], of["booked"], of["asked"]
    posts = [it for it in asked if it["method"] == "POST"]
    truth = booked[0]["outcome"] if booked else None
    yield from receipts.judge(of)
    if len(booked) > 1:
        yield "booked twice"
    if any(it["digest"] != key["digest"] or it["host"] not in key["instances"] for it in booked):
        yield "another body is booked, or at another instance"
    others = [it["key"] for it in world.invoices[key["key"]] if it["key"] != key["key"]]
    if booked and any(world.stories[it]["booked"] for it in others):
        yield "paid both ways"
    if booked and "after" in key:
        leads = world.stories[key["after"]]["booked"]
        if not any(it["outcome"] == "acknowledged" and it["at"] < booked[0]["at"] for it in leads):
            yield "a follower is booked before its lead"
    for it in asked:
        told, outcome = it["told"], it["told"].get("outcome")
        if it["status"] not in (REFUSALS if not outcome else STATUSES[outcome] if it in posts else [200]):
            yield f"a {it['method']} gets {it['status']} with {outcome}"
        if outcome in VERDICTS and (outcome != truth or booked[0]["at"] > it["at"]):
            yield f"a false {outcome}"
        if "answer" in told and (told["answer"] != short(answer_of(key["key"])) or outcome not in VERDICTS):
            yield "a wrong answer"
        if outcome != "not_sent":
            continue
        # Until a later try is POSTed, no booking can be that one's.
        later = min((post["began"] for post in posts if post.get("deadline", "") > told["deadline"]), default=1e18)
        if booked and it["method"] == "DELETE":
            yield "booked, though DELETE says not_sent"
        elif booked and booked[0]["at"] < later:
            yield "a false not_sent"
        elif booked and is_voided_try(of, told["deadline"]):
            yield "a ledger books a try that was not_sent"
        if told["deadline"] < it.get("deadline", ""):
            yield "not_sent does not cover the request's deadline"
        is_stored = any(was["told"].get("stored") and was["told"].get("deadline") == told["deadline"] for was in asked)
        is_deleted = any(was["method"] == "DELETE" and was["began"] < it["at"] for was in asked)
        is_ended = is_deleted or of["settle"] or "after" in key
        if is_stored and it["at"] < unix(told["deadline"]) - 5 and not is_ended:
            yield "a stored message ends early"
    for phase, last in last_replies(world, of).items():
        if last["told"].get("outcome", "unknown") == "unknown" and not world.why_open(key["key"]):
            yield f"it has no final outcome after the {phase}"


def is_voided_try(of, deadline):
    """Whether a ledger has booked a try up to that deadline. A stored message's rounds have deadlines of their own."""
    given = {it.get("deadline") for it in of["asked"] if it["method"] == "POST"} - {None}
    return of["booked"][0]["deadline"] in given and of["booked"][0]["deadline"] <= deadline


def last_replies(world, of):
    repeats = [it for it in of["asked"] if it["began"] < world.phase("deletes", of)]
    return {"repeats": repeats[-1], "deletes": of["asked"][-1]}


def doctorings():
    """The start of a rule, and a change to an acknowledged key's events that must break it."""

    def tell(of, method, status, **told):
        old = next(it for it in of["asked"] if it["told"].get("outcome") == "acknowledged")
        of["asked"].insert(0, {"at": old["at"], "began": old["began"], "method": method, "status": status})
        of["asked"][0]["told"] = {"deadline": "2200-01-01T00:00:00.000Z"} | told

    def end_early(of):
        tell(of, "POST", 202, outcome="unknown", stored=True)
        tell(of, "GET", 200, outcome="not_sent")

    def book_the_earlier_try(of):
        tell(of, "POST", 202, outcome="unknown")
        of["asked"][0] |= {"began": 0, "deadline": "2300-01-01T00:00:00.000Z"}
        tell(of, "POST", 503, outcome="not_sent")
        of["asked"][0]["deadline"] = of["booked"][0]["deadline"] = "2100-01-01T00:00:00.000Z"

    def narrow(of):
        tell(of, "POST", 503, outcome="not_sent")
        of["asked"][0]["deadline"] = "2300-01-01T00:00:00.000Z"

    return receipts.doctorings() | {
        "booked twice": lambda of: of["booked"].append(of["booked"][0]),
        "another body": lambda of: of["booked"][0].update(digest="x"),
        "another body is booked, or at another": lambda of: of["booked"][0].update(host="p1"),
        "a follower": lambda of: of["key"][0].update(after=of["key"][0]["key"]),
        "a POST gets": lambda of: tell(of, "POST", 503, outcome="acknowledged"),
        "a false acknowledged": lambda of: of["booked"].clear(),
        "a false rejected": lambda of: tell(of, "GET", 200, outcome="rejected"),
        "a false not_sent": lambda of: tell(of, "GET", 200, outcome="not_sent"),
        "a ledger books a try": book_the_earlier_try,
        "booked, though DELETE": lambda of: tell(of, "DELETE", 200, outcome="not_sent"),
        "a wrong answer": lambda of: tell(of, "GET", 200, outcome="acknowledged", answer="x"),
        "not_sent does not cover": narrow,
        "a stored message ends": end_early,
        "it has no final": lambda of: of["asked"][-1]["told"].update(outcome="unknown"),
    }


def missed_doctorings(world, sound):
    def is_plain(of):
        is_paid = any(it["told"].get("outcome") == "acknowledged" and it["method"] == "POST" for it in of["asked"])
        return is_paid and not world.why_open(of["key"][0]["key"])

    plain, missed = [it for it in sound if is_plain(it)], []
    for rule, change in world.doctorings().items():
        copies = deepcopy(plain[:50])
        for of in copies:
            change(of)
        missed += [rule] * (not any(it.startswith(rule) for of in copies for it in world.judge(of)))
    for first, second in zip(plain[:1], plain[1:2], strict=False):
        world.invoices[first["key"][0]["key"]].append(second["key"][0])
        missed += ["paid both ways"] * ("paid both ways" not in judge_key(world, first))
    return missed


def count(world):
    counts = Counter(f"fault: {it['kind']}" for it in world.of["fault"])
    counts["requests"], counts["keys"] = len(world.of["asked"]), len(world.stories)
    counts["keys that were paid another way"] = sum(it["invoice"] != it["key"] for it in world.of["key"])
    counts["held keys that resend was given"] = sum(it["keys"] for it in world.of["resend"])
    counts.update(f"receipt: {it['status']}" for it in world.of["receipt"])
    counts["receipts that were verified offline"] = sum(it["refusal"] == 0 for it in world.of["receipt"])
    counts.update(f"reply: {it['told'].get('outcome') or it['status']}" for it in world.of["asked"])
    for key, of in world.stories.items():
        payer, began = of["key"][0]["payer"], of["key"][0]["at"]
        lost = (it for it in world.losses[payer] if it["at"] < world.phase("repeats", of))
        counts["bookings"] += len(of["booked"])
        counts["booked keys that their payer's disk lost amid the load"] += any(
            it["since"] < began and any(was["at"] < it["at"] for was in of["booked"]) for it in lost
        )
        for phase, last in last_replies(world, of).items():
            outcome = last["told"].get("outcome") or last["status"]
            why = "" if outcome in (*VERDICTS, "not_sent") else f", since {world.why_open(key)}"
            counts[f"after the {phase}: {outcome}{why}"] += 1
    return counts


def judge(events, kind):
    """Returns the keys that break each rule, the rules whose doctored records passed, and the counts."""
    world, found, sound = kind(events), defaultdict(list), []
    counts = world.count()
    for rule, where in world.judge_all():
        found[rule].append(where)
    for key, of in world.stories.items():
        broken = set(world.judge(of))
        if world.is_beyond_the_promise(of):
            counts["keys that a limit of the promise concerns"] += 1
            counts.update(f"of those: {it}" for it in broken)
            continue
        for rule in broken:
            found[rule].append(key)
        sound += [] if broken else [of]
    return found, missed_doctorings(world, sound), counts


def report(records, kind=World):
    broken, missed, counts = [], [], Counter()
    for number, events in enumerate(records):
        found, passed, more = judge(events, kind)
        broken += [f"{rule} ({len(keys)}, as {keys[:4]} in record {number})" for rule, keys in sorted(found.items())]
        missed += passed
        counts.update(more)
    print(*(f"{number:8} {what}" for what, number in sorted(counts.items())), sep="\n")
    return broken, missed


def show(folder, key):
    events = read(folder)
    first = next(it for it in events if it.get("key") == key)
    for it in events:
        is_near = bool({it.get("host"), it.get("target")} & {first["payer"], *first["instances"]})
        if it.get("key") == key or it["event"] == "phase" or is_near and "key" not in it and it["event"] != "pulse":
            times = {name: round(it[name] - events[0]["at"], 3) for name in ("at", "began", "since") if name in it}
            print(*(value for name, value in (it | times).items() if name != "digest"))


def main(kind):
    if Path(sys.argv[-1]).is_dir():
        print(report(map(read, sys.argv[1:]), kind))
    else:
        show(*sys.argv[1:])


if __name__ == "__main__":
    main(World)
