"""No way of ending passes but HELD, and a known issue excuses only a FAULT."""

import os
import re
import subprocess
import sys

import pytest

from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import Fault, fault, held, judge, need

known_issue = pytest.mark.xfail(raises=Fault, reason="a sample")


def sample_held() -> None:
    judge(os.getppid() != 1, "it has no namespaces of its own", "it has namespaces of its own")


def sample_fault() -> None:
    judge(not CONTROL, "the trigger decides")


def sample_no_verdict() -> None:
    pass


def sample_silent_exit() -> None:
    os._exit(0)


def sample_unsure_thread() -> None:
    Later(need, False, "a failed set-up").join()
    held("it went on")


@known_issue
def sample_known_fault() -> None:
    fault("with or without its trigger")


@known_issue
def sample_known_but_broken() -> None:
    raise KeyError


def outcomes(*flags: str) -> dict[str, str]:
    command = [sys.executable, "-m", "pytest", __file__, "-o", "python_functions=sample_", "-rA", *flags]
    printed = subprocess.run(command, capture_output=True, text=True).stdout
    return {name: outcome for outcome, name in re.findall(r"^([A-Z]+) \S+::sample_(\w+)", printed, re.M)}


@pytest.mark.in_process
def test_only_a_promise_that_held_passes() -> None:
    unsure = dict.fromkeys(["no_verdict", "silent_exit", "unsure_thread", "known_but_broken"], "FAILED")
    assert outcomes() == unsure | {"held": "PASSED", "fault": "FAILED", "known_fault": "XFAIL"}
    assert outcomes("--control") == unsure | {"held": "PASSED", "fault": "PASSED", "known_fault": "FAILED"}
