"""Waiting, sampling, and work in the background."""

import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from typing import Generic, TypeVar

from .verdict import need

T = TypeVar("T")


def wait_for(test: Callable[[], T], seconds: float, what: str | None = None, gap: float = 0.02) -> T:
    """The first true result of `test`, or its last. With `what`, the set-up has failed if there is none."""
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(gap)
    need(result or not what, f"waited {seconds} s in vain for {what}")
    return result


def within(seconds: float, test: Callable[[], object], gap: float = 0.1) -> float | None:
    """The seconds until `test` is true, which are never 0, or None."""
    began = time.monotonic()
    return max(time.monotonic() - began, 1e-6) if wait_for(test, seconds, gap=gap) else None


def comes_true(seconds: float, test: Callable[[], object], gap: float = 0.2) -> bool:
    return bool(wait_for(test, seconds, gap=gap))


def wait(what: str, test: Callable[[], object], seconds: float = 40, gap: float = 0.1) -> float:
    """The seconds until `test` is true, as it must become."""
    began = time.monotonic()
    wait_for(test, seconds, what, gap)
    return max(time.monotonic() - began, 1e-6)


def sleep_until(moment: float, clock: Callable[[], float] = time.monotonic) -> None:
    time.sleep(max(0, moment - clock()))


def sleep_until_wall(unix_time: float) -> None:
    sleep_until(unix_time, time.time)


def sample(probe: Callable[[], T], seconds: float, gap: float = 0.2) -> list[T]:
    """The results of calling `probe` again and again for so long."""
    end, results = time.monotonic() + seconds, []
    while time.monotonic() < end:
        results.append(probe())
        time.sleep(gap)
    return results


def tally(results: Iterable[object]) -> str:
    return "; ".join(f"{times} x {text}" for text, times in Counter(map(str, results)).items())


class Later(threading.Thread, Generic[T]):
    """Calls a function in the background."""

    def __init__(self, function: Callable[..., T], *args: object, **options: object) -> None:
        super().__init__(daemon=True)
        self.call = partial(function, *args, **options)
        self.start()

    def run(self) -> None:
        self.value = self.call()

    def result(self) -> T:
        self.join()
        return self.value
