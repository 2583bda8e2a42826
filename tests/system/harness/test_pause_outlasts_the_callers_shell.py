"""A paused process stays so when the shell exits that has started pytest with `nohup ... &`."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness.process import Process
from harness.timing import wait
from harness.verdict import judge


def sample_pause() -> None:
    signs, sleeper = Path(os.environ["SIGNS"]), Process()
    sleeper.launch("sleep", 600)
    sleeper.signal("STOP")
    (signs / "paused").touch()
    wait("the shell's exit", (signs / "exited").exists)
    judge(not sleeper.is_paused(), "it was woken", "it is still paused")


@pytest.mark.in_process
def test_pause_outlasts_the_callers_shell() -> None:
    job = f"nohup {sys.executable} -m pytest {__file__} -o python_functions=sample_ & read line"
    with tempfile.TemporaryDirectory() as signs:
        env, pipe = os.environ | {"SIGNS": signs}, subprocess.PIPE
        with subprocess.Popen(["sh", "-c", job], stdin=pipe, stdout=pipe, env=env, process_group=0, text=True) as shell:
            assert shell.stdin and shell.stdout
            wait("the pause", Path(signs, "paused").exists, 120)
            shell.stdin.close()
            shell.wait()
            Path(signs, "exited").touch()
            assert "HELD: it is still paused" in shell.stdout.read()
