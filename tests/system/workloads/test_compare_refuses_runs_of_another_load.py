"""`lab compare` refuses reports of different scenarios (OA-9).

The second scenario has a tenth of the load, smaller messages, a policy, and cuts another link.
Control: it lasts a second longer too.
"""

import pytest

from harness.commands import tessa
from harness.setting import CONTROL, write
from harness.verdict import Fault, judge


@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-9: a report does not say what was played")
def test_compare_refuses_runs_of_another_load() -> None:
    tessa("lab copy examples")
    for name, seconds, rest in (
        ("a", 3, "load: {messages_per_s: 500, sizes: {2425: 1}}\nevents: [{at_s: 1, do: cut, link: '1-ff00:0:b#1'}]"),
        (
            "b",
            3 + CONTROL,
            "load: {messages_per_s: 50, sizes: {256: 1}}\nevents: [{at_s: 1, do: cut, link: '1-ff00:0:b#2'}]\n"
            "policies: [{networks: ['1-ff00:0:a'], acl: ['- 1-ff00:0:2', '+']}]",
        ),
    ):
        write(f"{name}.yaml", f"topology: examples/two-banks.topo\nduration_s: {seconds}\n{rest}\n")
        tessa(f"lab run {name}.yaml --report {name}.json", check=False)
    done = tessa("lab compare a.json b.json", check=False)
    is_refused = done.returncode == 2 and "different scenarios" in done.stdout
    judge(not is_refused, f"exit {done.returncode}: {done.stdout[-200:]}")
