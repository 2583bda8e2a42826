"""Spreads the judge's work over the machine's cores."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")
R = TypeVar("R")
_WORKERS = min(8, os.cpu_count() or 1)
_CHUNKS = 64
_jobs: list[tuple[Callable[[Any], Any], Sequence[Any]]] = []


def spread(work: Callable[[T], R], items: Sequence[T], worthwhile: bool) -> list[R]:
    """`map`, in forked processes. They inherit the work and the items, and send only results."""
    if not worthwhile:
        return list(map(work, items))
    _jobs.append((work, items))
    try:
        with ProcessPoolExecutor(_WORKERS, multiprocessing.get_context("fork")) as pool:
            return list(pool.map(_do, range(len(items)), chunksize=len(items) // _CHUNKS + 1))
    finally:
        _jobs.pop()


def _do(index: int) -> Any:
    work, items = _jobs[-1]
    return work(items[index])
