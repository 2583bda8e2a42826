"""A gateway whose segments become `*.audit` files without the wait for --keep."""

import os
import struct
import time
from collections.abc import Mapping
from pathlib import Path

from harness.commands import run
from harness.gateways import Gateway
from harness.setting import WORK, write
from harness.timing import wait

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile long *dial;

__attribute__((constructor)) static void start(void) {
    dial = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("DIAL"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (dial && clock == CLOCK_MONOTONIC) time->tv_sec += *dial;
    return result;
}

/* A wait until a time is by the kernel's clock. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    struct timespec until;
    if (dial && number == SYS_futex && (b & ~FUTEX_PRIVATE_FLAG & 0xffff) == FUTEX_WAIT_BITSET && d) {
        until = *(struct timespec *)d;
        until.tv_sec = until.tv_sec > *dial ? until.tv_sec - *dial : 0;
        d = (long)&until;
    }
    return real(number, a, b, c, d, e, f);
}
"""


class Retiring(Gateway):
    """It runs with --keep 10m, and the clock that counts its running time can be stepped."""

    def __init__(self, member: str, state: Path) -> None:
        super().__init__(member, state=state, start=False)
        self.command += ["--keep", "10m"]
        self.state, self.ahead, self.dial = state, 0, write("retiring.dial", bytes(8))
        run("cc", "-shared", "-fPIC", "-O1", "-o", "retiring.so", write("retiring.c", SHIM), "-ldl")
        self.start()

    def start(self, env: Mapping[str, str] | None = None) -> None:
        super().start({**os.environ, "LD_PRELOAD": str(WORK / "retiring.so"), "DIAL": str(self.dial)})

    def retire_segments(self) -> None:
        """Ends the present segment, and has it and all earlier ones forgotten."""
        last = max(self.state.glob("*.log"))
        for seconds in 61, 670:
            self.ahead += seconds
            with self.dial.open("r+b") as file:
                file.write(struct.pack("l", self.ahead))
            wait("a new segment", lambda: max(self.state.glob("*.log")) > last)
        wait("the segment to be forgotten", lambda: any(self.state.glob(f"{last.stem}*.audit")))
        time.sleep(0.5)
