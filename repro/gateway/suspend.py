"""A simulated suspend of the receiving gateway, with a payment of 1 s in its socket."""

import os
import struct
import time

from harness import CONTROL, WORK, Application, Gateway, sh, sleep_until

SUSPEND = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile long *slept;

__attribute__((constructor)) static void start(void) {
    slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (slept && (HIDDEN)) time->tv_sec -= *slept;
    return result;
}
"""


def pay_during_suspend(hidden_from):
    """A check. The receiver is stopped for 10 s, which the clocks that meet the C condition `hidden_from` leave out."""
    (WORK / "suspend.c").write_text(SUSPEND.replace("HIDDEN", hidden_from))
    sh("cc", "-shared", "-fPIC", "-o", "suspend.so", "suspend.c", "-ldl")
    slept = WORK / "slept"
    slept.write_bytes(bytes(8))
    application = Application()
    alice, bob = Gateway("alice"), Gateway("bob", application, start=False)
    bob.start(env=os.environ | {"LD_PRELOAD": str(WORK / "suspend.so"), "SLEPT": str(slept)})
    alice.pay(bob, "before")
    time.sleep(0.3)

    bob.signal("STOP")
    began = time.time()
    alice.post(bob, "late", timeout=1)
    sleep_until(began + 10.05)
    if not CONTROL:
        with open(slept, "r+b") as file:
            file.write(struct.pack("l", 10))
    bob.signal("CONT")
    time.sleep(2)
    if delivery := application.got("late"):
        return True, f"expected no delivery; it came {delivery.at - began - 1:.1f} s after the deadline"
    return False, "the expired payment was not delivered"
