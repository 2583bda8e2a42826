"""Judges the record that `groups.py` wrote: by the rules of `truth.py`, and by those of a log that loses nothing.

python -m record.group_truth FOLDER...      judges kept records again, and adds up their counts and pauses
python -m record.group_truth FOLDER KEY     prints one key's story
"""

from collections import Counter

from record import truth
from record.check import VERDICTS, by, unix

# The promise's 2 s, and the 1 s by which a leader's clock may be behind.
LATE_S, NEVER = 3, "9999-01-01T00:00:00Z"
PAUSES_S = 0.25, 0.5, 0.75, 1, 1.5, 2, 4, 8, 60


class Restored(truth.World):
    """Of groups whose three seats go back together."""

    def is_beyond_the_promise(self, of):
        """One of the manual's limits: a POST was still on its way as its key's `not_sent` was lost."""
        told = [it["at"] for it in of["asked"] if it["told"].get("outcome") == "not_sent"]
        losses = [it["at"] for it in self.losses[of["key"][0]["payer"] + "1"]]
        posts = [it for it in of["asked"] if it["method"] == "POST"]
        return any(it["began"] < at < lost < it["at"] for it in posts for at in told for lost in losses)


class World(truth.World):
    def judge(self, of):
        yield from super().judge(of)
        yield from self.judge_memory(of)
        yield from self.judge_lines(of)
        yield from self.judge_times(of)

    def judge_times(self, of):
        """A timeout counts from when a gateway reads the request, which a fault at the payer can put off."""
        key, posts = of["key"][0], [it for it in of["asked"] if it["method"] == "POST"]
        for seen in (it for it in of["seen"] if it["method"] == "POST"):
            sent = [it for it in posts if it["began"] < seen["at"]]
            ends = [min(unix(it.get("deadline", NEVER)), it["at"] + it.get("timeout", 1e18)) for it in sent]
            is_unanswered = any(it["status"] is None and "timeout" in it for it in sent)
            if seen["at"] > max(ends, default=0) + LATE_S and not is_unanswered:
                if not self.has_wrong_clock(key["payer"], key["at"], seen["at"]):
                    yield "it is handed over late"

    def has_wrong_clock(self, payer, began, ended):
        """By more than the promises allow. Any fault in a storm may be that."""
        faults = (it for it in self.of["fault"] if it["kind"] in ("clock", "storm") and it["target"].startswith(payer))
        return any(it["began"] <= ended and began <= it["at"] for it in faults)

    def judge_memory(self, of):
        """Whichever seat is asked, it knows all that any has told."""
        key, told = of["key"][0], [it for it in of["asked"] if "outcome" in it["told"]]
        for it in of["asked"]:
            outcome, deadline = it["told"].get("outcome"), it["told"].get("deadline")
            before = [was["told"] for was in told if was["at"] < it["began"]]
            if it["status"] == 421 or it["status"] == 404 and before:
                yield "a key is lost"
            if outcome and any(was["outcome"] in VERDICTS and was["outcome"] != outcome for was in before):
                yield "a verdict is taken back"
            if outcome == "unknown" and any(w["outcome"] == "not_sent" and w["deadline"] >= deadline for w in before):
                yield "not_sent is taken back"
        asked = [it for it in of["asked"] if it["began"] < self.phase("repeats", of)]
        is_ended = any(it["method"] == "DELETE" for it in asked) or of["settle"] or "after" in key
        if any(it["told"].get("stored") for it in asked) and not is_ended:
            if asked[-1]["told"].get("outcome") not in VERDICTS:
                yield "a stored message is missing"
        if [it for it in asked if it["method"] == "GET"][-1]["told"].get("outcome") == "unknown" and "after" not in key:
            yield "it stays unknown until it is repeated"

    def judge_lines(self, of):
        """The payer's list of outcomes, and the audit record of each seat at both ends."""
        key, booked = of["key"][0], of["booked"]
        verdict = booked[0]["outcome"] if booked else None
        for event in "listed", "audit":
            if any(it["outcome"] in VERDICTS and it["outcome"] != verdict for it in of[event]):
                yield f"a false verdict is in the {event} lines"
        if not booked:
            return
        listed = [it for it in of["listed"] if it["outcome"] == verdict]
        if key["payer"] != "w" and len(listed) != 1:
            yield "a verdict is not listed once"
        if self.witnesses(key, booked[0]) - {it["host"] for it in of["audit"] if it["outcome"] == verdict}:
            yield "a seat's audit record lacks a verdict"

    def witnesses(self, key, booking):
        """The gateways whose audit records must have its verdict."""
        return {f"{group}{n}" for group in {key["payer"], booking["host"][0]} - {"w"} for n in (1, 2, 3)}

    def judge_all(self):
        yield from super().judge_all()
        yield from ((f"the list of outcomes gets {it['status']}", it["reason"]) for it in self.of["unlisted"])
        # A seat that no longer sends cannot clear a link that it has blamed (DN-3).
        alarms = [line for it in self.of["health"] if it["status"] != 200 for line in it["text"].splitlines() or [""]]
        yield from (("an alarm outlasts its fault", it) for it in alarms if "has been avoided" not in it)

    def doctorings(self):
        def then(of, status, **told):
            deadline = "2000-01-01T00:00:00.000Z"
            of["asked"].insert(-1, of["asked"][-1] | {"began": 1e17, "at": 1e17, "method": "GET", "status": status})
            of["asked"][-2]["told"] = told and told | {"deadline": deadline}

        def revive(of):
            of["asked"][0]["told"] |= {"outcome": "not_sent", "deadline": "2200-01-01T00:00:00.000Z"}
            then(of, 200, outcome="unknown")

        def at_the_question(of, **told):
            of["asked"][0]["told"]["stored"] = True
            [it for it in of["asked"] if it["began"] < self.phase("repeats", of)][-1]["told"].update(told)

        return super().doctorings() | {
            "a key is lost": lambda of: then(of, 404),
            "a verdict is taken back": lambda of: then(of, 200, outcome="unknown"),
            "not_sent is taken back": revive,
            "a stored message is missing": lambda of: at_the_question(of, outcome=None),
            "it stays unknown": lambda of: at_the_question(of, outcome="unknown"),
            "a false verdict is in the listed": lambda of: of["listed"].append({"outcome": "rejected"}),
            "a false verdict is in the audit": lambda of: of["audit"][0].update(outcome="rejected"),
            "a verdict is not listed": lambda of: of["listed"].extend(of["listed"]),
            "a seat's audit record": lambda of: of["audit"].pop(),
            "it is handed over late": lambda of: [it.update(timeout=-99) for it in of["asked"]],
        }

    def pauses(self):
        """For each fault that came alone, the longest time in which its group had no payment acknowledged."""
        for (group, side), pulses in self.pulses().items():
            times = [it["at"] for it in pulses if it["outcome"] in VERDICTS]
            gaps = [(first, last) for first, last in zip(times, times[1:], strict=False) if last - first > PAUSES_S[0]]
            faults = [it for it in self.of["fault"] if it["host"] == group]
            for it in (it for it in faults if it["is_alone"]):
                end = min([other["began"] for other in faults if other["began"] > it["began"]] + [it["at"] + 0.5])
                # One that has begun by the next fault may be that one's.
                own = [last - first for first, last in gaps if it["began"] - 0.1 < first < end - 0.1]
                yield it, side, max(own, default=0)

    def pulses(self):
        each = by("host", self.of["pulse"]).items()
        return {(group, side): it for group, pulses in each for side, it in by("side", pulses).items()}

    def count(self):
        counts = super().count()
        counts["faults"] = len(self.of["fault"])
        counts["faults of a leader"] = sum(it["has_led"] for it in self.of["fault"])
        counts["keys that were stored"] = sum(
            any(it["told"].get("stored") for it in of["asked"]) for of in self.stories.values()
        )
        counts["keys that an operator settled"] = len({it["key"] for it in self.of["settle"] if it["code"] == 0})
        counts["full disks that raised an alarm"] = sum("space" in str(it["alarms"]) for it in self.of["full"])
        for event, what in ("batch", "sent"), ("delivered", "delivered"):
            counts[f"payments {what} in batches of several"] = sum(
                it["size"] for it in self.of[event] if it["size"] > 1
            )
        counts["seats that had forgotten keys by the end"] = sum(
            (it.get("horizon") or "") > "2" for it in self.of["health"]
        )
        counts.update(f"pulse: {it['outcome']}" for it in self.of["pulse"])
        return counts + Counter(
            f"pause of under {min(it for it in PAUSES_S if pause < it):g} s as a group {side}"
            for fault, side, pause in self.pauses()
            if fault["has_led"] and fault["kind"] not in ("blackout", "storm")
        )


if __name__ == "__main__":
    truth.main(World)
