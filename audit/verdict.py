"""Holds a case against every rule, and says what came of it."""

import math
import textwrap
from collections import Counter
from dataclasses import dataclass

from audit import rules
from audit.parallel import spread
from audit.record import Fault, Lookup, Message, Payment, Stall
from audit.rules.case import Break, Case
from audit.rules.failover import delays
from audit.rules.health import memory_by_role

_AFTERMATH_S = 2
_RECOVERY_S = 5
_EXAMPLES = 3


@dataclass
class Result:
    rule: str
    checked: int
    broken: list[Break]
    stalled: list[Break]


def judge(case: Case) -> list[Result]:
    results = []
    # What several rules need is worked out once, before they part.
    _ = case.segments, case.honest_lookups, delays(case)
    every = rules.SAFETY + rules.TIMING
    for rule, findings in zip(
        every, spread(lambda it: it(case), every, case.is_large), strict=True
    ):
        result = Result(rule.__name__, findings.checked, [], [])
        for found in findings.breaks:
            if rule in rules.TIMING and _in_a_surge(case, found):
                continue
            excused = rule in rules.TIMING and _longest_stall(case, found) > 0
            (result.stalled if excused else result.broken).append(found)
        results.append(result)
    return results


def exit_code(results: list[Result]) -> int:
    """0: every rule held. 1: one broke. 3: only limits on time were missed, all during stalls."""
    if any(result.broken for result in results):
        return 1
    return 3 if any(result.stalled for result in results) else 0


def summary(case: Case, results: list[Result]) -> str:
    record, topology = case.record, case.topology
    stalls = [stall.end - stall.start for stall in record.all(Stall)]
    took = [delay for _, delay in delays(case)]
    longest, never = max(filter(math.isfinite, took), default=0), took.count(math.inf)
    lines = [
        f"Network   {len(topology.networks)} members, {len(topology.links)} links",
        f"Faults    {_tally([fault.do for fault in record.all(Fault)])}",
        f"Messages  {_tally([message.outcome for message in record.all(Message)])}",
        f"Payments  {_tally([payment.outcome for payment in record.all(Payment)])}",
        f"Delay     {longest:.2f} s at most; {never} of {len(took)} with a way never arrived",
        f"Lookups   {_tally([lookup.outcome for lookup in record.all(Lookup)])}",
        f"Stalls    {len(stalls)}, the longest {max(stalls, default=0):.1f} s",
    ]
    for title, private in (("MiB", False), ("Private", True)):
        for role, sizes in memory_by_role(case, private).items():
            lines.append(f"{title:10}{role:8}" + "".join(f"{size:7.2f}" for size in sizes))
    lines.append(f"\n{'':9}{'rule':36}{'checked':>9}{'broken':>8}{'in a stall':>12}")
    for r in results:
        word = "BROKEN" if r.broken else "stalled" if r.stalled else "held"
        word = word if r.checked else "untested"
        lines.append(f"{word:9}{r.rule:36}{r.checked:9}{len(r.broken):8}{len(r.stalled):12}")
    return "\n".join([*lines, "", evidence(case, results, _EXAMPLES)])


def evidence(case: Case, results: list[Result], limit: int | None = None) -> str:
    """Each break, with the faults around it."""
    lines = []
    for result in results:
        for found in result.broken[:limit] + result.stalled[:limit]:
            stall = _longest_stall(case, found)
            lines.append(f"{result.rule} at {found.start:.2f} (stall {stall:.1f} s): {found.text}")
            lines += [
                f"    {f.start - found.start:+.1f} to {f.end - found.start:+.1f} s: "
                f"{f.do} {textwrap.shorten(' '.join(f.ends + f.nodes), 120)} {f.options or ''}"
                for f in case.faults.during(found.start - 10, found.end)
            ]
    return "\n".join(lines)


def _in_a_surge(case: Case, found: Break) -> bool:
    """Past capacity no limit on time is promised. Soon after, all are again."""
    return any(f.do == "surge" for f in case.faults.during(found.start - _RECOVERY_S, found.end))


def _longest_stall(case: Case, found: Break) -> float:
    stalls = case.stalls.during(found.start - _AFTERMATH_S, found.end)
    return max((stall.end - stall.start for stall in stalls), default=0)


def _tally(words: list[str]) -> str:
    return ", ".join(f"{count} {word}" for word, count in Counter(words).most_common()) or "none"
