"""Promise 5: a running replica answers, or says that it is busy and when to retry."""

from audit.record import Lookup
from audit.rules.case import Case, Findings
from audit.topology import network_of

_REPLY_S = 2
_RESTART_S = 2
_RECOVERY_S = 5


def running_replicas_reply(case: Case) -> Findings:
    findings = Findings()
    for lookup in case.record.all(Lookup):
        faults = case.hit(lookup.replica, lookup.start - _RESTART_S, lookup.end)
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
        if any(case.connected(network, core, start, end) for core in case.topology.cores):
            stuck = lookup.outcome == "busy" and lookup.first_try < start
            findings.check("still busy" if stuck else None, lookup.first_try, end, lookup)
    return findings
