"""Commands that run to their end. One that fails is a failure of the set-up, unless `check` is false."""

import subprocess
from collections.abc import Sequence
from typing import TypedDict, Unpack

from .setting import TESSA
from .verdict import need, say

Done = subprocess.CompletedProcess[str]


class How(TypedDict, total=False):
    """The options of `tessa`."""

    check: bool
    offline: bool
    program: str
    before: Sequence[str]


def call(*command: object, check: bool = True, input: str | None = None, stderr: int = subprocess.PIPE) -> Done:
    words = [str(it) for it in command]
    done = subprocess.run(words, input=input, stdout=subprocess.PIPE, stderr=stderr, text=True, timeout=120)
    said = f"{done.stdout} {done.stderr or ''}".strip()[-500:]
    need(not check or done.returncode == 0, f"`{' '.join(words)}` ended with {done.returncode}: {said}")
    return done


def run(*command: object, input: str | None = None) -> str:
    """Returns its standard output."""
    return call(*command, input=input).stdout


def shell(line: str, check: bool = True) -> str:
    return call("sh", "-c", line, check=check).stdout


def ip(*lines: str) -> None:
    for line in lines:
        run("ip", *line.split())


def tessa(
    *words: object, check: bool = True, offline: bool = False, program: str = TESSA, before: Sequence[str] = ()
) -> Done:
    """A lone text is split at its blanks. `offline` runs it on a machine with no network. `stdout` has both outputs."""
    words = tuple(str(words[0]).split()) if len(words) == 1 else words
    return call(*["unshare", "--net"] * offline, *before, program, *words, check=check, stderr=subprocess.STDOUT)


def pki(line: str, **how: Unpack[How]) -> Done:
    return tessa(f"pki {line}", **how)


def tell(line: str, **how: Unpack[How]) -> Done:
    """Runs `tessa pki`, and prints what it said."""
    done = pki(line, **how)
    say(f"tessa pki {line} -> exit {done.returncode}: {' | '.join(done.stdout.strip().splitlines())}")
    return done
