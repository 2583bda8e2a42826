"""Promise 2: saved segments stay, and a replica that cannot know does not answer."""

from collections import defaultdict
from http import HTTPStatus

from audit.record import Health, Lookup, Saved
from audit.rules.case import RECOVERY_S, Case, Findings, grace_end
from audit.topology import REPLICAS, domain_of, network_of

_EXPIRY_MARGIN_S = 4
_NOTICE_S = 5


def saved_by_a_majority(case: Case) -> Findings:
    findings = Findings()
    for saved in case.record.all(Saved):
        few = 2 * len(set(saved.replicas)) <= REPLICAS
        findings.check("saved without a majority" if few else None, saved.at, saved.at, saved)
    return findings


def saved_segments_stay(case: Case) -> Findings:
    """A complete answer holds what that network saved, and each up segment that it once served."""
    findings = Findings()
    known: dict[tuple[str, str], dict[tuple[str, ...], tuple[float, float]]] = defaultdict(dict)
    news = [(s.at, s.network, s.shelf, s.exits, s.expiry) for s in case.record.all(Saved)]
    answers = [lookup for lookup in case.honest_lookups if lookup.outcome == "answered"]
    for answer in answers:
        for name in answer.segments if answer.shelf == "up" else []:
            if segment := case.segments[name]:
                network = network_of(answer.replica)
                news.append((answer.end, network, "up", segment.exits, segment.expiry))
    news.sort(reverse=True)
    for answer in sorted(answers, key=lambda answer: answer.start):
        while news and news[-1][0] < answer.start:
            at, network, shelf, exits, expiry = news.pop()
            known[network, shelf][tuple(exits)] = at, expiry
        held = {tuple(s.exits) for name in answer.segments if (s := case.segments[name])}
        for route, (since, expiry) in known[network_of(answer.replica), answer.shelf].items():
            if expiry < answer.end + _EXPIRY_MARGIN_S:
                continue
            lost = route not in held and not _revoked(case, route, since, answer)
            findings.check(
                f"{route} is missing" if lost else None, answer.start, answer.end, answer
            )
    return findings


def _revoked(case: Case, route: tuple[str, ...], since: float, answer: Lookup) -> bool:
    ends = set(route) | {case.topology.far_end[end] for end in route}
    start, end = answer.start - RECOVERY_S, answer.end + _NOTICE_S
    # What is saved well after a withdrawal is a later version, which that does not cover.
    if any(since - _NOTICE_S <= at <= end for at in case.withdrawals.get(route, [])):
        return True
    for link_end in ends:
        if any(it.start <= end and it.end >= start for it in case.revocations.get(link_end, [])):
            return True
    for fault in case.faults.during(start, answer.end):
        if case.ends_hit(fault) & ends and "hostile" not in fault.options:
            return True
    signers = {*map(network_of, ends), *map(domain_of, ends)}
    for change in case.changes_of_keys:
        whose = str(change.options.get("isd") or change.options["member"])
        if whose in signers and change.start < answer.end:
            # With new keys, what was signed before is revoked for good.
            latest = since if change.options.get("new_keys", True) else answer.start
            if latest < grace_end(change) + _NOTICE_S:
                return True
    return False


def stale_replicas_do_not_serve(case: Case) -> Findings:
    """One that is cut off, or whose clock is far off, stops giving complete answers in 5 s."""
    findings = Findings()
    for lookup in case.record.all(Lookup):
        for fault in case.hit(lookup.replica, lookup.start, lookup.end):
            inside = fault.certain + _NOTICE_S < lookup.start and lookup.end < fault.end
            if inside and fault.do in ("isolate", "skew_clock"):
                flaw = f"served during {fault.do}" if lookup.outcome == "answered" else None
                findings.check(flaw, fault.start, lookup.end, lookup)
    return findings


def wrong_clocks_raise_an_alarm(case: Case) -> Findings:
    """5 s after its clock jumps, a replica's `/health` says so, while it can hear the others."""
    findings = Findings()
    for page in case.record.all(Health):
        faults = case.hit(page.node, page.start - _NOTICE_S, page.end)
        alone = network_of(page.node) in case.without_majority(page.start - _NOTICE_S, page.end)
        if alone or [fault.do for fault in faults] != ["skew_clock"]:
            continue
        if faults[0].certain + _NOTICE_S < page.start and page.end < faults[0].end:
            raised = page.status == HTTPStatus.SERVICE_UNAVAILABLE and "clock" in page.text
            findings.check(None if raised else "no alarm", faults[0].start, page.end, page)
    return findings
