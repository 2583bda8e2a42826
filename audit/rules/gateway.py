"""The gateway: its replies, what its application gets, and its audit record."""

from collections import Counter, defaultdict
from dataclasses import replace
from http import HTTPStatus

from audit.record import Asked, Booking, Logged, Payment
from audit.rules.case import BAN_S, Case, Findings
from audit.rules.delivery import LATENESS_S, path_flaw
from audit.topology import network_of

_FINAL = {"acknowledged": 200, "rejected": 424, "not_sent": 503}
_STATUS = _FINAL | {"unknown": 504, "refused": 507, "silent": 0}
_ANSWER = {"acknowledged": HTTPStatus.OK, "rejected": HTTPStatus.CONFLICT}
_RECOVERY_S = 6
_AMPLE_S = 3
_SLACK_S = 1
_REPLY_S = 0.2
"""An outcome may wait for the disk for the whole of the slack, and then has yet to be sent."""


def gateways_tell_the_truth(case: Case) -> Findings:
    """Booked at most once at all instances, intact, within policy; acknowledged only after 2xx."""
    findings = Findings()
    bookings = _bookings(case)
    for payment in case.record.all(Payment):
        flaw = _reply_flaw(case, payment) or _booking_flaw(payment, bookings.pop(payment.key, []))
        findings.check(flaw, payment.start, payment.end, payment)
    for booking, *_ in bookings.values():
        findings.check("nobody sent this", booking.at, booking.at, booking)
    return findings


def _reply_flaw(case: Case, payment: Payment) -> str | None:
    if payment.status != _STATUS.get(payment.outcome):
        return "the status is not the outcome's"
    faults = case.hit(payment.sender, payment.start, payment.end)
    if payment.outcome == "silent" and all(fault.do == "pause" for fault in faults):
        return "no reply"
    if payment.outcome == "refused" and not any(fault.do == "stop" for fault in faults):
        return "refused by a gateway that was not stopping"
    if payment.outcome not in ("silent", "refused") and payment.deadline is None:
        return "the reply names no try"
    far_end = case.topology.far_end
    crossed = {network_of(e) for path in payment.paths for end in path for e in (end, far_end[end])}
    if crossed != set(payment.networks) or (payment.outcome == "acknowledged" and not crossed):
        return "its networks are not those of its paths"
    flaws = (path_flaw(case, network_of(payment.sender), path) for path in payment.paths)
    return next(filter(None, flaws), None)


def _booking_flaw(payment: Payment, bookings: list[Booking]) -> str | None:
    if (flaw := _outcome_flaw(payment.outcome, bookings)) or not bookings:
        return flaw
    booking, *more = bookings
    if more:
        return "delivered more than once"
    if payment.outcome == "refused":
        return "delivered although refused"
    sent = payment.digest, payment.sender, f"audit/{payment.conduct}"
    if (booking.digest, booking.sender, booking.content_type) != sent:
        return f"changed on the way, to {booking}"
    if booking.instance not in (payment.instances if payment.outcome == "silent" else [payment.to]):
        return f"delivered to {booking.instance}"
    return None


def _outcome_flaw(outcome: str, bookings: list[Booking]) -> str | None:
    if outcome == "not_sent" and bookings:
        return "delivered although reported as not sent"
    if outcome in _ANSWER and not bookings:
        return f"{outcome} but not delivered"
    if outcome in _ANSWER and bookings[0].status != _ANSWER[outcome]:
        return f"{outcome} although the application answered {bookings[0].status}"
    return None


def outcomes_are_kept(case: Case) -> Findings:
    """Repeats, voids and questions get the truth. No key is forgotten, and no final one changes."""
    findings = Findings()
    bookings = _bookings(case)
    told = {it.key: it.outcome for it in case.record.all(Payment)}
    for asked in case.record.all(Asked):
        before, flaw = told[asked.key], _outcome_flaw(asked.outcome, bookings.get(asked.key, []))
        is_recorded = before not in ("silent", "refused") or asked.key in bookings
        if asked.outcome == "refused":
            flaw = "forgotten" if asked.how == "last" and is_recorded else None
        else:
            flaw = flaw or (f"it was {before}" if asked.outcome != before in _FINAL else None)
            told[asked.key] = asked.outcome
        findings.check(flaw, asked.at, asked.at, asked)
    return findings


def unknown_outcomes_settle(case: Case) -> Findings:
    """In the end a key is unknown only if its application failed, or a crash lost its answer."""
    findings = Findings()
    last = {it.key: it for it in case.record.all(Asked) if it.how == "last"}
    for payment in case.record.all(Payment):
        ends = network_of(payment.sender), network_of(payment.instances[0])
        until = max(payment.end, payment.start + payment.timeout_s) + _RECOVERY_S
        faults = {f.do for node in payment.instances for f in case.hit(node, payment.start, until)}
        if payment.conduct == "fail" or "kill" in faults or not (asked := last.get(payment.key)):
            continue
        if not case.bans(ends, asked.at - BAN_S - _RECOVERY_S, asked.at):
            flaw = "still unknown" if asked.outcome == "unknown" else None
            findings.check(flaw, payment.start, payment.end, payment)
    return findings


def applications_get_true_deadlines(case: Case) -> Findings:
    """`Tessa-Deadline` is no later than 2 s after the deadline in the sender's reply."""
    findings = Findings()
    bookings = _bookings(case)
    for payment in case.record.all(Payment):
        latest = (payment.deadline or payment.end + payment.timeout_s) + LATENESS_S
        for booking in bookings.get(payment.key, []):
            over = booking.deadline - latest
            flaw = f"the application may act {over:.2f} s too late" if over > 0 else None
            findings.check(flaw, payment.start, booking.at, payment)
    return findings


def gateways_keep_time(case: Case) -> Findings:
    """Each with 1 s of slack: the POST to the application, the reply, and the times in them."""
    findings = Findings()
    bookings = _bookings(case)
    for payment in case.record.all(Payment):
        deadline = payment.start + payment.timeout_s
        limits = [("the POST", b.at, b.deadline) for b in bookings.get(payment.key, [])]
        if not case.hit(payment.sender, payment.start, payment.end):
            latest = deadline + LATENESS_S
            limits += [("the reply", payment.end, latest + _REPLY_S)]
            limits += [("the try's end", payment.deadline or 0, deadline)]
            limits += [("the deadline", b.deadline, latest) for b in bookings.get(payment.key, [])]
        for what, at, limit in limits:
            flaw = f"{what} is {at - limit:.2f} s late" if at > limit + _SLACK_S else None
            findings.check(flaw, payment.start, max(at, payment.end), payment)
    return findings


def payments_get_through(case: Case) -> Findings:
    """With a way and time enough it is acknowledged. A planned stop leaves none unknown."""
    findings = Findings()
    for payment in case.record.all(Payment):
        start, end = payment.start - _RECOVERY_S, payment.end
        ends = network_of(payment.sender), network_of(payment.instances[0])
        nodes = [payment.sender, *payment.instances]
        faults = [{fault.do for fault in case.hit(node, start, end)} for node in nodes]
        if payment.conduct != "book" or payment.timeout_s < _AMPLE_S:
            continue
        if set().union(*faults) - {"stop"} or case.bans(ends, payment.start - BAN_S, end):
            continue
        if case.without_majority(start, end) or not case.findable(*ends, payment.start, end):
            continue
        deadline = payment.start + payment.timeout_s
        if any(deadline - _SLACK_S < f.end < deadline for f in case.hit(payment.to, start, end)):
            continue  # It may have left for a successor that came too late to answer in time.
        may_refuse = bool(faults[0]) or all(faults[1:])
        good = payment.outcome == "acknowledged" or (may_refuse and payment.outcome != "unknown")
        findings.check(None if good else "not acknowledged", payment.start, end, payment)
    return findings


def audit_files_are_whole(case: Case) -> Findings:
    """One true line at each end, through crashes, and one copy of it at a follower."""
    findings = Findings()
    bookings, lines = _bookings(case), defaultdict(list)
    record = [line for line in case.record.all(Logged) if not line.is_copy]
    voided = {asked.key for asked in case.record.all(Asked) if asked.how == "void"}
    ended = {_place(line) for line in record if line.outcome == "not_sent" and not line.is_for_good}

    def is_later_void(line: Logged) -> bool:
        """A DELETE that must ask the instances of an ended try is a try of its own."""
        return line.is_for_good and line.key in voided and _place(line) in ended

    copies = defaultdict(list)
    for line in case.record.all(Logged):
        if line.is_copy:
            copies[_place(line), is_later_void(line)].append(replace(line, is_copy=False))
    for line in record:
        if is_later_void(line):
            booked = bookings.get(line.key, [])
            booked = [b for b in booked if line.direction == "sent" or b.instance == line.gateway]
            findings.check(_outcome_flaw(line.outcome, booked), 0, 0, line)
        else:
            lines[line.key].append(line)
        ours = copies.pop((_place(line), is_later_void(line)), [])
        findings.check(_copy_flaw(line, ours), 0, 0, (line, ours))
    for strays in copies.values():
        findings.check("a copy of no line", 0, 0, strays)
    for name, count in Counter(line.id for line in record).items():
        findings.check("two lines have this id" if count > 1 else None, 0, 0, name)
    for payment in case.record.all(Payment):
        ours = lines.pop(payment.key, [])
        flaw = _lines_flaw(case, payment, bookings.get(payment.key, []), ours)
        findings.check(flaw, payment.start, payment.end, (payment.outcome, ours, payment))
    for stray in lines.values():
        findings.check("nobody sent this", 0, 0, stray)
    return findings


def _place(line: Logged) -> tuple[str, ...]:
    return line.gateway, line.direction, line.key


def _copy_flaw(line: Logged, copies: list[Logged]) -> str | None:
    """A try that settles late may also have a copy from the time when it was unknown."""
    same = [it for it in copies if it.outcome == line.outcome]
    if len(same) != 1:
        return f"copied {len(same)} times"
    earlier = [it.outcome for it in copies if it.outcome != line.outcome]
    # The record of an open try goes on changing.
    expected = (
        line if line.outcome in _FINAL else replace(line, id=same[0].id, networks=same[0].networks)
    )
    return None if same == [expected] and earlier in ([], ["unknown"]) else "the copy differs"


def _lines_flaw(
    case: Case, payment: Payment, bookings: list[Booking], lines: list[Logged]
) -> str | None:
    places = Counter((line.gateway, line.direction) for line in lines)
    needed = [(booking.instance, "received") for booking in bookings]
    if bookings or payment.outcome not in ("silent", "refused"):
        needed.append((payment.sender, "sent"))
    if missing := [place for place in needed if not places[place]]:
        return f"no line at {missing}"
    if any(count > 1 for count in places.values()):
        return "two lines in one file"
    for line in lines:
        booked = [b for b in bookings if line.direction == "sent" or b.instance == line.gateway]
        unread = (line.outcome, line.digest, line.size) == ("not_sent", None, None)
        if (line.digest, line.size) != (payment.digest, payment.size) and not unread:
            return "another digest or length"
        if flaw := _outcome_flaw(line.outcome, booked):
            return f"in the audit record: {flaw}"
        if any(case.topology.forbids(network_of(payment.sender), n) for n in line.networks or []):
            return "a forbidden network"
        told = (line.outcome, set(line.networks or [])) == (payment.outcome, set(payment.networks))
        if line.direction == "sent" and not told:
            # A crash may lose a verdict that can be fetched again, perhaps by other paths.
            faults = case.hit(line.gateway, payment.end, payment.end + 9)
            crashed = any(f.do == "kill" for f in faults)
            if payment.outcome in _FINAL and (line.outcome != payment.outcome or not crashed):
                return "the line differs from the reply"
            if not (crashed or set(payment.networks) <= set(line.networks or [])):
                return "the line lacks a network of the reply"
    return None


def _bookings(case: Case) -> dict[str, list[Booking]]:
    bookings = defaultdict(list)
    for booking in case.record.all(Booking):
        bookings[booking.key].append(booking)
    return dict(bookings)
