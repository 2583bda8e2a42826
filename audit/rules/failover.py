"""Promise 4: failed links are left in 1 s and are out of lookups in 5 s."""

from collections import defaultdict

from audit.record import Delivery, Listing, Message
from audit.rules.case import Case, Findings
from audit.topology import network_of

_FAILOVER_S = 1
_EXCLUSION_S = 5
_HOST_RECOVERY_S = 6
_DEADLY = ("cut", "kill", "pause", "drain")


def messages_arrive_in_a_second(case: Case) -> Findings:
    """On an open session with two running ends and a permitted path that no fault touches."""
    findings = Findings()
    arrived = {delivery.name: delivery.at for delivery in case.record.all(Delivery)}
    acknowledged = defaultdict(list)
    for message in case.record.all(Message):
        if message.outcome == "ack":
            acknowledged[_flow(message)].append(message)
    for message in case.record.all(Message):
        start, end = message.start, message.start + _FAILOVER_S
        if not message.warm or _on_dead_session(case, message, acknowledged):
            continue
        if _deliverable(case, message, end):
            delay = arrived.get(message.name, float("inf")) - start
            flaw = f"took {delay:.2f} s" if delay > _FAILOVER_S else None
            findings.check(flaw, start, end, message)
    return findings


def _flow(message: Message) -> str:
    return message.name.partition("/")[0]


def _on_dead_session(case: Case, message: Message, acknowledged: dict[str, list[Message]]) -> bool:
    """As the manual says, a flow's first messages after its receiver's restart end as unknown."""
    if message.outcome != "unknown":
        return False
    last = max((m.start for m in acknowledged[_flow(message)] if m.end < message.start), default=0)
    return any(fault.do == "kill" for fault in case.hit(message.receiver, last, message.start))


def new_senders_get_through(case: Case) -> Findings:
    """A fresh `tessa send` succeeds while a path and a majority of every network's replicas do."""
    findings = Findings()
    for message in case.record.all(Message):
        if message.warm or message.outcome == "killed":
            continue
        servers_gone = case.without_majority(message.start - _EXCLUSION_S, message.end)
        if _deliverable(case, message, message.end) and not servers_gone:
            flaw = None if message.outcome == "ack" else "not acknowledged"
            findings.check(flaw, message.start, message.end, message)
    return findings


def _deliverable(case: Case, message: Message, end: float) -> bool:
    ends = (message.sender, message.receiver)
    if any(case.hit(node, message.start - _HOST_RECOVERY_S, end) for node in ends):
        return False
    return case.connected(network_of(ends[0]), network_of(ends[1]), message.start, end)


def dead_links_leave_lookups(case: Case) -> Findings:
    """No answer, from a replica or from `tessa paths`, holds a link dead or drained for 5 s."""
    findings = Findings()

    def judge(start: float, end: float, exits: set[str], subject: str) -> None:
        for fault in case.faults.during(start, end):
            dead = case.ends_hit(fault) if fault.do in _DEADLY else set()
            if dead and fault.certain + _EXCLUSION_S < start and end < fault.end:
                flaw = f"{sorted(dead & exits)} offered {start - fault.certain:.1f} s after {fault}"
                findings.check(flaw if dead & exits else None, fault.start, end, subject)

    for lookup in case.honest_lookups:
        segments = filter(None, (case.segments[name] for name in lookup.segments))
        exits = {end for segment in segments for end in segment.exits}
        judge(lookup.start, lookup.end, exits, f"{lookup.shelf} at {lookup.replica}")
    for listing in case.record.all(Listing):
        faults = case.faults.during(listing.start - 1, listing.end)
        if not any(f.do == "lie" and network_of(f.nodes[0]) == listing.source for f in faults):
            exits = {end for path in listing.paths for end in path.exits}
            judge(listing.start, listing.end, exits, f"{listing.source} to {listing.destination}")
    return findings
