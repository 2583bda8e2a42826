"""Promise 4: failed links are left in 1 s and are out of lookups in 5 s."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import compress

from audit.parallel import spread
from audit.record import Delivery, Fault, Listing, Message
from audit.rules.case import BAN_S, REPLICA_START_S, Case, Findings, grace_end
from audit.topology import domain_of, network_of

_FAILOVER_S = 1
_EXCLUSION_S = 5
_HOST_RECOVERY_S = 6
_REPLACEMENT_S = 5
_LAPSE_S = 8
_LONGEST_WAIT_S = 35
_HEAVY_LOSS = 0.2
_LARGE_BYTES = 1_000_000
_RESEND_S = 0.02
_DEADLY = ("cut", "kill", "pause", "drain", "ban")


def messages_arrive_in_a_second(case: Case) -> Findings:
    """On an open session with two running ends and a permitted path that no fault touches."""
    findings = Findings()
    for message, delay in delays(case):
        flaw = f"took {delay:.2f} s ({_spares(case, message)})" if delay > _FAILOVER_S else None
        findings.check(flaw, message.start, message.start + _FAILOVER_S, message)
    return findings


def delays(case: Case) -> Iterator[tuple[Message, float]]:
    """The messages that the limit of 1 s binds. One that never arrived took forever."""
    return (pair for pair in _with_paths(case) if pair[0].size <= _LARGE_BYTES)


def large_messages_arrive(case: Case) -> Findings:
    """One that needs several round trips arrives by its deadline, if it has a way until then."""
    findings = Findings()
    for message, delay in _with_paths(case):
        deadline = message.start + message.timeout_s
        if message.size > _LARGE_BYTES and _deliverable(case, message, deadline):
            flaw = f"took {delay:.2f} s" if delay > message.timeout_s else None
            findings.check(flaw, message.start, deadline, message)
    return findings


def _with_paths(case: Case) -> list[tuple[Message, float]]:
    def has_paths(pair: tuple[Message, float]) -> bool:
        return not _left_without_trust(case, pair[0]) and not _servers_awaited(case, pair[0])

    if case.with_paths is None:
        pairs = _warm_messages(case)
        kept = compress(pairs, spread(has_paths, pairs, case.is_large))
        case.with_paths = [(message, arrived - message.start) for message, arrived in kept]
    return case.with_paths


def traffic_leaves_failed_links(case: Case) -> Findings:
    """From 1 s after a flow's first loss on a link, it sends nothing over it while the fault lasts.

    For cuts, stopped routers and losses of 20% or more. A drain loses nothing, and counts from
    when lookups must exclude it.
    """
    findings = Findings()
    messages = sorted((m for m in case.record.all(Message) if m.sent_at), key=lambda m: m.start)
    starts = [message.start for message in messages]
    for fault in case.record.all(Fault):
        if fault.do not in _DEADLY and float(fault.options.get("loss", 0)) < _HEAVY_LOSS:
            continue
        ends, uses = case.ends_hit(fault), defaultdict(list)
        earliest = bisect_left(starts, fault.certain - _HOST_RECOVERY_S)
        for message in messages[earliest : bisect_left(starts, fault.end)] if ends else []:
            for at, path in zip(message.sent_at, message.paths, strict=True):
                if fault.certain < at < fault.end and not ends.isdisjoint(path):
                    uses[_flow(message)].append((at, path, message))
        for flow in uses.values():
            last, _, message = max(flow, key=lambda use: use[0])
            since = min(_known_from(case, fault, *use) for use in flow)
            if since < math.inf and _deliverable(case, message, last):
                flaw = f"used {sorted(ends)} {last - since:.2f} s after its loss at {since:.2f}"
                late = last - since > _FAILOVER_S
                findings.check(flaw if late else None, min(since, last), last, message)
    return findings


def _known_from(case: Case, fault: Fault, at: float, path: list[str], message: Message) -> float:
    """When this use of the link could tell the sender of the fault; infinite if it could not."""
    if fault.do in ("drain", "ban"):
        needed = {network_of(message.sender), *case.topology.cores}
        untold = case.without_majority(fault.start - _EXCLUSION_S, at) & needed
        return math.inf if untold else fault.certain + _EXCLUSION_S
    others = (other for other in case.faults.during(at, at + _FAILOVER_S) if other is not fault)
    alone = all(case.ends_hit(other).isdisjoint(path) for other in others)
    resent = message.sent_at[-1] > at + _RESEND_S
    certain = fault.do != "degrade" or fault.options["loss"] == 1
    return at if certain or (alone and resent) else math.inf


def senders_resume_with_servers(case: Case) -> Findings:
    """A message with no trusted path is "not sent", or arrives soon after its servers are back."""
    findings = Findings()
    for message, arrived in _warm_messages(case):
        if _left_without_trust(case, message):
            back = _majority_back(case, network_of(message.sender), message.start - _REPLACEMENT_S)
            limit = max(back + _REPLACEMENT_S, message.start) + _FAILOVER_S
            late = arrived > limit and message.outcome != "refuse"
            flaw = f"took {arrived - back:.2f} s from the servers' return" if late else None
            findings.check(flaw, message.start, limit, message)
    return findings


def restarted_hosts_resume_with_servers(case: Case) -> Findings:
    """A host that starts while its servers are gone has nothing cached, and must wait for them.

    They count as running 2 s after their return. From then on the limit of 1 s applies.
    """
    findings = Findings()
    for message, arrived in _warm_messages(case):
        if ready := _servers_awaited(case, message):
            late = arrived > ready + _FAILOVER_S
            flaw = f"took {arrived - ready:.2f} s with its servers running" if late else None
            findings.check(flaw, message.start, ready + _FAILOVER_S, message)
    return findings


def _servers_awaited(case: Case, message: Message) -> float | None:
    """When the servers run again, if one end has restarted without them and they do not yet."""
    ready = [
        _majority_back(case, network_of(host), fault.end) + REPLICA_START_S
        for host in (message.sender, message.receiver)
        for fault in case.hit(host, message.start - _LONGEST_WAIT_S, message.start)
        if fault.do == "kill" and network_of(host) in case.without_majority(fault.end, fault.end)
    ]
    return max((at for at in ready if at > message.start), default=None)


def _warm_messages(case: Case) -> list[tuple[Message, float]]:
    """Those that the faults leave a way, each with the time of its arrival."""

    def has_a_way(message: Message) -> bool:
        return message.warm and _deliverable(case, message, message.start + _FAILOVER_S)

    if case.with_a_way is None:
        arrived = {delivery.name: delivery.at for delivery in case.record.all(Delivery)}
        messages = case.record.all(Message)
        kept = compress(messages, spread(has_a_way, messages, case.is_large))
        case.with_a_way = [(message, arrived.get(message.name, math.inf)) for message in kept]
    return case.with_a_way


def _spares(case: Case, message: Message) -> str:
    """A hint at whether a cached path was whole. The sender's own cache cannot be seen."""
    pair = network_of(message.sender), network_of(message.receiver)
    paths = max(case.listed.get(pair, []), key=len, default=[])
    faults = case.faults.during(message.start, message.start + _FAILOVER_S)
    failed = set().union(*map(case.ends_hit, faults))
    whole = sum(failed.isdisjoint(path.exits) for path in paths)
    return f"{whole} of {len(paths)} listed paths were whole"


def _flow(message: Message) -> str:
    return message.name.partition("/")[0]


def _left_without_trust(case: Case, message: Message) -> bool:
    """New keys have ended its paths, and its servers were gone when the replacement was due.

    A host may use such paths for 10 s at most. After that it must wait for the servers.
    """
    source, ends = network_of(message.sender), (message.sender, message.receiver)
    for rollover in case.faults.during(message.start - _LONGEST_WAIT_S, message.start):
        if rollover.options.get("new_keys") and str(rollover.options["isd"]) in map(
            domain_of, ends
        ):
            due, lately = grace_end(rollover) + _REPLACEMENT_S, message.start - _REPLACEMENT_S
            gone = case.without_majority(due, due) & case.without_majority(lately, message.start)
            if grace_end(rollover) + _LAPSE_S < message.start and source in gone:
                return True
    return False


def _majority_back(case: Case, network: str, since: float) -> float:
    """The end of the network's first time without a majority that lasts until `since` or later."""
    ends = sorted(fault.end for fault in case.faults.during(since, since + _LONGEST_WAIT_S))
    for end in ends:
        gone_then, gone_after = (case.without_majority(at, at) for at in (end, end + 1e-3))
        if network in gone_then - gone_after:
            return end
    return since


def new_senders_get_through(case: Case) -> Findings:
    """A fresh `tessa send` succeeds while a path and a majority of every network's replicas do.

    If no lookup may return that path, it may say "not sent" instead.
    """
    findings = Findings()
    for message in case.record.all(Message):
        if message.warm or message.outcome == "killed":
            continue
        servers_gone = case.without_majority(message.start - _EXCLUSION_S, message.end)
        if _deliverable(case, message, message.end) and not servers_gone:
            pair = network_of(message.sender), network_of(message.receiver)
            may_refuse = not case.findable(*pair, message.start, message.end)
            good = message.outcome == "ack" or (may_refuse and message.outcome == "refuse")
            flaw = None if good else "not acknowledged"
            findings.check(flaw, message.start, message.end, message)
    return findings


def _deliverable(case: Case, message: Message, end: float) -> bool:
    ends = (message.sender, message.receiver)
    if any(case.hit(node, message.start - _HOST_RECOVERY_S, end) for node in ends):
        return False
    if case.bans(map(network_of, ends), message.start - BAN_S, end):
        return False
    return case.connected(network_of(ends[0]), network_of(ends[1]), message.start, end)


def dead_links_leave_lookups(case: Case) -> Findings:
    """No answer, from a replica or from `tessa paths`, holds a link dead or drained for 5 s.

    A ban takes all of a member's links.
    """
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
