"""A machine that stalls, or is short of line or processor, costs the other flows under a second and no refusal.

Each test plays one of the lab's `slow/` workloads on several seeds, and ends at the first that breaks the promise.
Give it four idle cores, so run it without -n. Control: the same lines, load and cut, with no harm to the machine.
"""

import json
import subprocess

import pytest

from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import Fault, fault, held, need, say

pytestmark = [pytest.mark.long, pytest.mark.full_only, pytest.mark.large_buffers]

# Not every seed shows SM-3.
SEEDS = range(1, 11)


def play(name: str, least_through_percent: int = 0) -> None:
    for seed in SEEDS[:1] if CONTROL else SEEDS:
        command = [TESSA, "lab", "run", f"slow/{name}", "--seed", str(seed), "--report", "report.json"]
        done = subprocess.run(command + ["--control"] * CONTROL, capture_output=True, text=True)
        say(done.stdout + done.stderr)
        need(done.returncode in (0, 1), "the lab did not run")
        report = json.loads((WORK / "report.json").read_text())
        broken = {promise for promise, it in report["promises"].items() if it["broken"]}
        words = f"seed {seed}: broken: {sorted(broken)}; {report['harm']}"
        need(broken <= {"harm_contained", "failover_1s", "busy_when_overloaded"}, words)
        need("harm_contained" in report["promises"], "no flow could avoid the machine")
        through = report["harm"]["end"]["through_percent"]
        if "harm_contained" in broken or least_through_percent and through < least_through_percent:
            fault(words)
    held(words)


def test_one_stall_of_one_host_stops_nobody_else() -> None:
    play("one-stall")


@pytest.mark.xfail(raises=Fault, reason="SM-1: probes, copies and resends fill other machines' lines")
def test_short_stalls_of_busy_hosts_stop_nobody_else() -> None:
    play("short-stalls")


@pytest.mark.xfail(raises=Fault, reason="SM-1: probes, copies and resends fill other machines' lines")
def test_long_stalls_stop_nobody_else_on_half_idle_lines() -> None:
    play("half-idle")


@pytest.mark.xfail(raises=Fault, reason="SM-2: an unreported queue is charged to links")
def test_slow_line_holds_back_no_other_flow() -> None:
    play("slow-line")


@pytest.mark.xfail(raises=Fault, reason="SM-2: an unreported queue is charged to links")
def test_hosts_behind_a_narrow_line_get_most_of_what_it_carries() -> None:
    play("narrow-hosts", least_through_percent=45)


@pytest.mark.xfail(raises=Fault, reason="SM-3: flows stay on a starved router")
def test_flows_leave_a_starved_router() -> None:
    play("starved-router")
