"""No process dies by itself, and memory stays flat."""

import statistics
from collections import defaultdict

from audit.record import Sample, Trouble
from audit.rules.case import Case, Findings

_RESTART_S = 5
_LONG_RUN_S = 1200
_PARTS = 6
_GROWTH = 1.15


def nothing_crashes(case: Case) -> Findings:
    findings = Findings()
    for trouble in case.record.all(Trouble):
        findings.check("trouble", trouble.at, trouble.at, trouble.text[-400:])
    for sample in case.record.all(Sample):
        if not case.hit(sample.node, sample.at - _RESTART_S, sample.at + 1):
            findings.check(None if sample.kib else "not running", sample.at, sample.at, sample)
    return findings


def memory_by_role(case: Case, private: bool = False) -> dict[str, list[float]]:
    """Mean resident MiB in each sixth of the run, of the processes that lived through it all."""
    lives = defaultdict(list)
    for sample in case.record.all(Sample):
        if sample.kib:
            lives[sample.node, sample.pid].append(
                (sample.private_kib if private else sample.kib) / 1024
            )
    longest = max(map(len, lives.values()), default=0)
    roles = defaultdict(list)
    for (node, _), sizes in lives.items():
        if len(sizes) >= max(longest - 1, _PARTS):
            parts = [
                sizes[len(sizes) * n // _PARTS : len(sizes) * (n + 1) // _PARTS]
                for n in range(_PARTS)
            ]
            roles[node.partition("/")[2].partition("-")[0]].append(
                list(map(statistics.mean, parts))
            )
    return {
        role: [statistics.mean(part) for part in zip(*processes, strict=True)]
        for role, processes in sorted(roles.items())
    }


def memory_stays_flat(case: Case) -> Findings:
    """In a run of 20 minutes or more, no role of the product grows by 15% in the second half.

    Private memory is judged too, since the program's own pages would hide a leak.
    """
    findings = Findings()
    times = [sample.at for sample in case.record.all(Sample)]
    if times and max(times) - min(times) >= _LONG_RUN_S:
        for role, sizes in [*memory_by_role(case).items(), *memory_by_role(case, True).items()]:
            if role != "load":
                grew = sizes[-1] > sizes[_PARTS // 2 - 1] * _GROWTH
                findings.check(f"{role} grows" if grew else None, times[-1], times[-1], sizes)
    return findings
