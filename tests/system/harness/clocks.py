"""Gateways whose readings of the clock are watched or altered."""

import os
import struct
from collections.abc import Mapping

from .commands import run
from .gateways import Gateway
from .setting import PORTS, WORK, write

HOOK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile long *dial;

__attribute__((constructor)) static void start(void) {
    dial = mmap(0, sizeof(long), PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("DIAL"), O_RDWR), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (dial) { STATEMENT }
    return result;
}
"""


class Hook:
    """Runs a C statement after each `clock_gettime`. It sees `clock`, `time`, and in `*dial` a number that starts at 0."""

    def __init__(self, name: str, statement: str) -> None:
        source, library = write(f"{name}.c", HOOK.replace("STATEMENT", statement)), WORK / f"{name}.so"
        if not library.exists():
            run("cc", "-shared", "-fPIC", "-O1", "-o", library, source, "-ldl")
        self.dial = write(f"{name}-{next(PORTS)}", struct.pack("l", 0))
        self.env = {**os.environ, "LD_PRELOAD": str(library), "DIAL": str(self.dial)}

    def set(self, number: int) -> None:
        with open(self.dial, "r+b") as file:
            file.write(struct.pack("l", number))


class Stoppable(Gateway):
    """A gateway that gets SIGSTOP just after its nth look at a clock. The clocks stay true.

    A signal from outside does the same, but seldom lands between two given readings.
    """

    def start(self, env: Mapping[str, str] | None = None) -> None:
        self.hook = Hook("stopper", "if (*dial > 0 && __sync_sub_and_fetch(dial, 1) == 0) raise(SIGSTOP);")
        super().start(self.hook.env | dict(env or {}))

    def stop_after(self, readings: int) -> None:
        self.hook.set(readings)

    def resume(self) -> bool:
        """Returns whether it was paused."""
        self.stop_after(0)
        was_paused = self.is_paused()
        self.signal("CONT")
        return was_paused
