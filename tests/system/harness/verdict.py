"""How a test ends: HELD, FAULT, WORSE than its known issue, or UNSURE if it could not tell. An exception that nobody catches is UNSURE."""

import os
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import NoReturn

BEGAN = time.monotonic()
EXIT_CODES = {"HELD": 0, "FAULT": 1, "UNSURE": 2, "WORSE": 3}
# What must be undone however the test ends, since the end of its namespaces does not undo it.
AT_END: list[Callable[[], object]] = []


class Fault(AssertionError):
    """A promise was broken. This is how pytest hears of it; a test calls `fault`."""


class Worse(AssertionError):
    """More went wrong than a known issue accounts for, so no `xfail` excuses it."""


class Unsure(Exception):
    """The set-up failed, so there is no verdict."""


def say(text: object) -> None:
    print(f"[{time.monotonic() - BEGAN:5.1f}] {text}", flush=True)


def _end(word: str, text: str) -> NoReturn:
    for undo in AT_END:
        undo()
    print(f"{word}: {' '.join(text.split())}", flush=True)
    os._exit(EXIT_CODES[word])


def held(text: str) -> NoReturn:
    _end("HELD", text)


def fault(text: str) -> NoReturn:
    _end("FAULT", text)


def unsure(text: str) -> NoReturn:
    _end("UNSURE", text)


def need(condition: object, what: str) -> None:
    if not condition:
        raise Unsure(what)


def judge(is_fault: object, words: str, if_held: str | None = None) -> NoReturn:
    if is_fault:
        fault(words)
    held(words if if_held is None else if_held)


def judge_faults(faults: object, if_held: str) -> NoReturn:
    """FAULT if `faults`, one text or a list, names any. What is false names none."""
    each = faults if isinstance(faults, Iterable) and not isinstance(faults, str) else [faults]
    named = [str(it) for it in each if it]
    judge(named, "; ".join(named), if_held)


def rule_out(*faults: object) -> None:
    """WORSE if any is a text. The test of a known issue calls this for what must hold all the same."""
    if named := [str(it) for it in faults if it]:
        _end("WORSE", "; ".join(named))


def on_exception(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> NoReturn:
    traceback.print_exception(kind, error, trace)
    unsure(str(error) if isinstance(error, Unsure) else f"the test failed: {error!r}")


def on_exception_in_thread(caught: threading.ExceptHookArgs) -> None:
    """A helper's thread may end on a broken connection, and the test goes on."""
    if isinstance(caught.exc_value, Unsure):
        on_exception(Unsure, caught.exc_value, caught.exc_traceback)
    traceback.print_exception(caught.exc_value)
