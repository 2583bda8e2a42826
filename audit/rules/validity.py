"""Promise 3: only genuine, current segments, and only paths made of them."""

import math
from typing import NamedTuple

from audit.parallel import spread
from audit.record import Fault, Listing, OfferedPath, Segment, Trial, Trust
from audit.rules.case import Case, Findings, grace_end
from audit.scion.header import hops
from audit.scion.segment import Signer, Verifier
from audit.topology import domain_of, network_of, returns_to_a_domain

_ROLLOVER_S = 5
_LAST_USE_S = 10
_REVOCATION_S = 5
_LATE_CERTIFICATES_S = 6


class _Sighting(NamedTuple):
    start: float
    end: float
    signers: set[Signer]
    subject: object


def segments_are_genuine(case: Case) -> Findings:
    """What honest replicas serve, and what endpoints use, verifies and has not expired."""
    findings = Findings()
    trust = {(piece.kind, bytes.fromhex(piece.der)) for piece in case.record.all(Trust)}
    verifier = Verifier(*([der for k, der in trust if k == kind] for kind in ("trc", "chain")))
    found = spread(
        lambda segment: verifier.flaw(segment) if segment else "it does not decode",
        list(case.segments.values()),
        case.is_large,
    )
    flaws = dict(zip(case.segments, found, strict=True))

    def judge(name: str, at: float, subject: object) -> None:
        segment = case.segments[name]
        flaw = flaws[name] or ("it has expired" if segment and segment.expiry <= at else None)
        findings.check(flaw and f"segment {name}: {flaw}", at, at, subject)

    for lookup in case.honest_lookups:
        for name in lookup.segments:
            judge(name, lookup.start, lookup)
    for used in case.record.all(Segment):
        if used.used_at is not None:
            judge(used.name, used.used_at, used)
    return findings


def replaced_keys_are_dropped(case: Case) -> Findings:
    """Nothing signed by a key that a rollover replaced is served 5 s after its grace period."""
    return _old_keys(case, _served(case), _ROLLOVER_S)


def senders_drop_replaced_keys(case: Case) -> Findings:
    """Nor does a message use it 10 s after the grace period."""
    return _old_keys(case, _used(case), _LAST_USE_S)


def revoked_keys_are_dropped(case: Case) -> Findings:
    """Nothing that a revoked key has signed is served, or used by a message, 5 s later."""
    return _old_keys(case, _served(case) + _used(case), _REVOCATION_S, revoked=True)


def revoked_hosts_are_shut_out(case: Case) -> Findings:
    """5 s after a host's revocation, no message passes on its open sessions, either way.

    A peer hears of it from its own replicas, so those must run and have a way to the member's.
    """
    findings = Findings()
    for trial in case.record.all(Trial):
        if trial.cause == "revoked":
            _judge_trial(case, findings, trial, trial.ended, _REVOCATION_S)
    return findings


def replaced_keys_stop_paying(case: Case) -> Findings:
    """Trust ends within 5 s of the grace period, and open sessions 6 s later at most."""
    findings = Findings()
    for trial in case.record.all(Trial):
        rollovers = [
            fault
            for fault in case.changes_of_keys
            if fault.options.get("new_keys")
            and str(fault.options["isd"]) == domain_of(trial.host)
            and fault.start < trial.start
        ]
        if trial.cause == "replaced" and rollovers:
            ended = max(trial.ended, *map(grace_end, rollovers))
            _judge_trial(case, findings, trial, ended, _ROLLOVER_S + _LATE_CERTIFICATES_S)
    return findings


def expired_grants_end_sessions(case: Case) -> Findings:
    """Nobody needs to be told of this, so no fault excuses a message that began afterwards."""
    findings = Findings()
    for trial in case.record.all(Trial):
        if trial.cause == "expired" and trial.start > trial.ended:
            flaw = f"it passed {trial.start - trial.ended:.1f} s after the grant's end"
            findings.check(flaw if trial.passed else None, trial.ended, trial.end, trial)
    return findings


def _judge_trial(
    case: Case, findings: Findings, trial: Trial, ended: float, limit_s: float
) -> None:
    start, ends = ended - _REVOCATION_S, (trial.host, trial.peer)
    if trial.start > ended + limit_s:
        gone = case.without_majority(start, trial.end)
        if gone.isdisjoint(ends) and case.findable(*ends, start, trial.end):
            flaw = f"it passed {trial.start - ended:.1f} s after it was {trial.cause}"
            findings.check(flaw if trial.passed else None, ended, trial.end, trial)


def _ends_keys(fault: Fault, revoked: bool) -> bool:
    return fault.do == "revoke" if revoked else bool(fault.options.get("new_keys"))


def _served(case: Case) -> list[_Sighting]:
    lookups = case.honest_lookups
    signers = spread(lambda lookup: _signers(case, lookup.segments), lookups, case.is_large)
    return [_Sighting(it.start, it.end, who, it) for it, who in zip(lookups, signers, strict=True)]


def _used(case: Case) -> list[_Sighting]:
    return [
        _Sighting(used.used_at, used.used_at, _signers(case, [used.name]), used.name)
        for used in case.record.all(Segment)
        if used.used_at is not None
    ]


def _signers(case: Case, names: list[str]) -> set[Signer]:
    segments = filter(None, (case.segments[name] for name in names))
    return {entry.signer for segment in segments for entry in segment.entries}


def _old_keys(
    case: Case, sightings: list[_Sighting], limit_s: float, revoked: bool = False
) -> Findings:
    """A key is old if it was seen before the rollover, or before its member's revocation."""
    findings = Findings()
    rollovers = [fault for fault in case.record.all(Fault) if _ends_keys(fault, revoked)]
    first_seen: dict[Signer, float] = {}
    for start, end, signers, subject in sorted(sightings, key=lambda sighting: sighting.end):
        oldest: dict[str, float] = {}
        for signer in signers:
            whose = signer[0] if revoked else domain_of(signer[0])
            oldest[whose] = min(first_seen.setdefault(signer, end), oldest.get(whose, end))
        for rollover in rollovers:
            if grace_end(rollover) + limit_s < start:
                whose = str(rollover.options["member" if revoked else "isd"])
                flaw = f"an old key, {start - rollover.certain:.1f} s after its {rollover.do}"
                old = oldest.get(whose, math.inf) < rollover.start
                findings.check(flaw if old else None, start - limit_s, end, subject)
    return findings


def listed_paths_are_sound(case: Case) -> Findings:
    """Each path that `tessa paths` prints exists, is authentic, is current and is permitted."""
    findings = Findings()
    for listing in case.record.all(Listing):
        for path in listing.paths:
            flaw = _route_flaw(case, listing, path) or _header_flaw(case, path)
            findings.check(flaw, listing.start, listing.end, path)
    return findings


def _route_flaw(case: Case, listing: Listing, path: OfferedPath) -> str | None:
    entered = [network_of(case.topology.far_end.get(end, "")) for end in path.exits]
    if [listing.source, *entered] != path.networks or entered[-1] != listing.destination:
        return "its links do not lead from the source to the destination"
    if any(case.topology.forbids(listing.source, network) for network in entered):
        return "the policy forbids it"
    if listing.via and listing.via not in path.networks:
        return f"it misses {listing.via}, which the sequence demands"
    if returns_to_a_domain(path.networks):
        return "it leaves a domain and enters it again"
    return "it has expired" if path.expiry <= listing.start else None


def _header_flaw(case: Case, path: OfferedPath) -> str | None:
    exits: list[str] = []
    accumulator = 0
    for hop in hops(bytes.fromhex(path.raw)):
        network = path.networks[min(len(exits), len(path.exits))]
        if hop.first:
            accumulator = hop.accumulator
        elif not hop.along:
            accumulator ^= hop.step
        if not hop.authentic(case.keys[network], accumulator):
            return f"the hop field of {network} is not authentic"
        if hop.along:
            accumulator ^= hop.step
        if not hop.last or (hop.peering and not hop.along):
            exits.append(f"{network}#{hop.egress}")
    return None if exits == path.exits else "its header takes other links than it lists"
