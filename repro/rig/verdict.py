"""How a script ends: HELD, FAULT, or UNSURE if it could not tell. An exception that nobody catches is UNSURE."""

import os
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import NoReturn

BEGAN = time.monotonic()


class Unsure(Exception):
    """The set-up failed, so there is no verdict."""


def say(text: object) -> None:
    print(f"[{time.monotonic() - BEGAN:5.1f}] {text}", flush=True)


def _end(word: str, code: int, text: str) -> NoReturn:
    print(f"{word}: {' '.join(text.split())}", flush=True)
    os._exit(code)


def held(text: str) -> NoReturn:
    _end("HELD", 0, text)


def fault(text: str) -> NoReturn:
    _end("FAULT", 1, text)


def unsure(text: str) -> NoReturn:
    _end("UNSURE", 2, text)


def need(condition: object, what: str) -> None:
    if not condition:
        raise Unsure(what)


def judge(is_fault: object, if_fault: str, if_held: str) -> NoReturn:
    if is_fault:
        fault(if_fault)
    held(if_held)


def judge_faults(faults: object, if_held: str) -> NoReturn:
    """FAULT if `faults`, one text or a list, names any. What is false names none."""
    each = faults if isinstance(faults, Iterable) and not isinstance(faults, str) else [faults]
    named = [str(it) for it in each if it]
    judge(named, "; ".join(named), if_held)


def play(script: Callable[[], object]) -> NoReturn:
    script()
    unsure("the script gave no verdict")


def on_exception(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> NoReturn:
    traceback.print_exception(kind, error, trace)
    unsure(str(error) if isinstance(error, Unsure) else f"the script failed: {error!r}")


def _on_exception_in_thread(caught: threading.ExceptHookArgs) -> None:
    """A helper's thread may end on a broken connection, and the script goes on."""
    if isinstance(caught.exc_value, Unsure):
        on_exception(Unsure, caught.exc_value, caught.exc_traceback)
    traceback.print_exception(caught.exc_value)


sys.excepthook, threading.excepthook = on_exception, _on_exception_in_thread
