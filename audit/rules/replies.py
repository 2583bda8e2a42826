"""Promise 5: a running replica answers, or says that it is busy and when to retry."""

import re

from audit.record import Checkup, Listing, Lookup, Message
from audit.rules.case import REPLICA_START_S, Case, Findings
from audit.topology import domain_of, network_of

_REPLY_S = 2
_RECOVERY_S = 5
_FINAL = re.compile(
    "no path (?!server|.* is known yet)|policy forbids(?!.* may still come)"
    "|no allowed path is known;"
)


def running_replicas_reply(case: Case) -> Findings:
    findings = Findings()
    for lookup in case.record.all(Lookup):
        faults = case.hit(lookup.replica, lookup.start - REPLICA_START_S, lookup.end)
        if any(fault.do in ("kill", "pause") for fault in faults):
            continue
        flaw = None
        if lookup.outcome not in ("answered", "partial", "busy"):
            flaw = "neither an answer nor busy"
        elif lookup.outcome == "busy" and lookup.retry_s is None:
            flaw = "busy without a retry time"
        elif lookup.end - lookup.start > _REPLY_S:
            flaw = "a late reply"
        findings.check(flaw, lookup.start, lookup.end, lookup)
    return findings


def busy_ends(case: Case) -> Findings:
    """Retried as told, a lookup has its answer 5 s after what could explain "busy" has ended."""
    findings = Findings()
    for lookup in case.record.all(Lookup):
        start, end, network = lookup.start - _RECOVERY_S, lookup.end, network_of(lookup.replica)
        if case.hit(lookup.replica, start, end):
            continue
        if case.without_majority(start, end) & {network, *case.topology.cores}:
            continue
        topology = case.topology
        # A core that reaches no other member holds no report, and must answer busy.
        others = topology.networks if network in topology.cores else topology.cores
        if any(case.connected(network, other, start, end) for other in others if other != network):
            stuck = lookup.outcome == "busy" and lookup.first_try < start
            findings.check("still busy" if stuck else None, lookup.first_try, end, lookup)
    return findings


def no_path_is_true(case: Case) -> Findings:
    """Nobody is told for good that there is no path while one is untouched by every fault."""
    findings = Findings()
    for lookup in case.honest_lookups:
        if lookup.outcome == "answered":
            wrong = not lookup.segments and _segment_exists(case, lookup)
            flaw = "empty, and not marked partial" if wrong else None
            findings.check(flaw, lookup.start, lookup.end, lookup)

    def judge(source: str, destination: str, told: Message | Listing) -> None:
        start, end = told.start, told.end
        faults = case.faults.during(start - 1, end)
        lied_to = any(f.do == "lie" and network_of(f.nodes[0]) == source for f in faults)
        if _FINAL.search(told.remark) and not lied_to:
            wrong = case.findable(source, destination, start, end)
            findings.check("a permitted path exists" if wrong else None, start, end, told)

    for message in case.record.all(Message):
        judge(network_of(message.sender), network_of(message.receiver), message)
    for listing in case.record.all(Listing):
        if not listing.via:
            judge(listing.source, listing.destination, listing)
    return findings


def _segment_exists(case: Case, lookup: Lookup) -> bool:
    kind, _, about = lookup.shelf.partition(":")
    network, failed = network_of(lookup.replica), case.failed_ends(lookup.start, lookup.end)
    if kind != "core":
        return bool(case.topology.cores_from(about or network, failed))
    return any(
        domain_of(far) == about and far != near
        for near in case.topology.cores_from(network, failed)
        for far in case.topology.cores_from(near, failed, {domain_of(near), about})
    )


def everything_recovers(case: Case) -> Findings:
    """Half a minute after the last fault, answers are complete and `tessa doctor` is content."""
    findings = Findings()
    for checkup in case.record.all(Checkup):
        findings.check(checkup.flaw, checkup.at, checkup.at, checkup.subject)
    return findings
