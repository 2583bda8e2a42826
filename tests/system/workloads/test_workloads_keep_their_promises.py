"""The lab's workloads, unchanged, as its own checker judges them.

A promise with a time limit can be judged only on an idle machine, so those count with --full: run that without -n.
The others must hold however busy the machine is. No control: the workloads are played as they are.
"""

import json
import subprocess
from collections.abc import Collection

import pytest

from harness.setting import FULL, TESSA, WORK
from harness.verdict import Fault, judge, need, rule_out, say

UNTIMED = {"listed_networks_only", "saved_segments_stay", "only_valid_segments", "delivered_once", "policy_respected"}

pytestmark = [pytest.mark.long, pytest.mark.large_buffers]


def play(name: str, known: Collection[str] = (), is_timed: bool = FULL, once: str = "") -> None:
    """A known issue may break only the `known` promises. With `once`, it may do so once, and in those words."""
    done = subprocess.run([TESSA, "lab", "run", name, "--report", "report.json"], capture_output=True, text=True)
    say(done.stdout + done.stderr)
    need(done.returncode in (0, 1), "the lab did not run")
    report = json.loads((WORK / "report.json").read_text())
    need(report["messages"]["delivered"], "nothing was delivered")
    broken = {promise for promise, it in report["promises"].items() if it["broken"]}
    words = f"broken: {sorted(broken)}; {report['messages']}"
    rule_out(known and not broken.issubset(known) and words)
    for tally in (report["promises"][it] for it in broken if once):
        rule_out((tally["broken"] > 1 or once not in tally["examples"][0]) and f"{words}; {tally}")
    judge(broken if is_timed else broken & UNTIMED, words, words)


@pytest.mark.full_only
def test_continents() -> None:
    play("small/continents")


@pytest.mark.full_only
def test_hostile_border() -> None:
    play("small/hostile-border")


def test_longer_way() -> None:
    play("small/longer-way")


def test_overload_cut() -> None:
    """Its load is past what the lines carry, and `failover_1s` counts the refusals that must follow."""
    play("small/overload-cut", is_timed=False)


@pytest.mark.full_only
def test_protected() -> None:
    play("small/protected")


def test_spares() -> None:
    play("small/spares")


def test_thin_line() -> None:
    play("small/thin-line")


@pytest.mark.full_only
def test_heavy_flow() -> None:
    play("small/heavy-flow")


@pytest.mark.full_only
@pytest.mark.xfail(raises=Fault, reason="WL-2: the work after a trunk's cut starves hosts")
def test_trunk_stampede() -> None:
    play("trunk-stampede", ["failover_1s"])


@pytest.mark.full_only
@pytest.mark.xfail(raises=Fault, reason="WL-3: now and then a flow returns to a failed link")
def test_bad_day() -> None:
    play("bad-day", ["failover_1s"], once="used the link")


@pytest.mark.full_only
def test_flood() -> None:
    play("flood")


@pytest.mark.full_only
@pytest.mark.xfail(raises=Fault, reason="WL-4: new keys with no grace stall payments")
def test_rollover() -> None:
    play("rollover", ["failover_1s", "busy_when_overloaded", "enough_paths"])


@pytest.mark.full_only
@pytest.mark.xfail(raises=Fault, reason="WL-5: new keys with no grace stall payments")
def test_transit_rollover() -> None:
    play("transit-rollover", ["failover_1s", "busy_when_overloaded", "enough_paths"])
