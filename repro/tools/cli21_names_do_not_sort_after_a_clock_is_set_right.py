"""CLI-21: a machine's clock is 1.9 s ahead, which is allowed. It is set right, and `recv --out` restarts.

Names must sort by arrival (C2), or a reader that takes the files after the last name that it has seen
misses acknowledged ones. `publish` in commands/recv.rs starts from the wall clock, and never looks at
the folder. In the control the clock is right all along.
"""

from harness import CONTROL, WORK, Network, fault, held, run, unsure, write

AHEAD = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
    if (clock == CLOCK_REALTIME) {
        time->tv_sec += 1 + (time->tv_nsec + 900000000) / 1000000000;
        time->tv_nsec = (time->tv_nsec + 900000000) % 1000000000;
    }
    return result;
}
"""

run("cc", "-shared", "-fPIC", "-o", WORK / "ahead.so", write("ahead.c", AHEAD), "-ldl")
network, inbox = Network(), WORK / "inbox"
for body, is_ahead in ("first", not CONTROL), ("second", False):
    receiver = network.recv("--out", inbox, prefix=["env", f"LD_PRELOAD={WORK}/ahead.so"] * is_ahead)
    sender = network.send(receiver.address, write(body, body))
    if sender.wait() != 0:
        unsure(f"a file was not acknowledged: {sender.said()!r}")
    receiver.kill()
order = [it.read_text() for it in sorted(inbox.glob("[0-9]*"))]
if order != ["first", "second"]:
    fault(f"expected the names to sort by arrival; they sort as {order}")
held("the names sort by arrival")
