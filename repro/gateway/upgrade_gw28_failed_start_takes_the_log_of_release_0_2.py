"""GW-16 across an upgrade: a gateway of release 0.2.0 runs, its file is renamed, and this release is started too early.

    RELEASE=PATH/tessa TESSA_BIN=BIN repro/run -v THIS_SCRIPT     (`all` leaves it out, since it needs that program)

The start must leave the running gateway's log alone, so that a crash loses no line (G9, G10). The old gateway has no
FILE.lock, and its file is looked for under other names only if the log has lines (`missing_lines` in
audit/recovery.rs). An idle one's has none. So the start replaces the log, and only then fails on the port.
Control: no second start.
"""

import os
import subprocess
import threading
import time

from harness import (
    CONTROL,
    TESSA,
    WORK,
    Application,
    Gateway,
    Later,
    audit_lines,
    holding,
    main,
    miscounted,
    need,
    wait_for,
)


def check():
    file, rotated = WORK / "audit.jsonl", WORK / "audit.jsonl.1"
    application = Application(holding("held", threading.Event()))
    alice, bob = Gateway("alice", audit=file, start=False), Gateway("bob", application)
    alice.command[0] = os.environ["RELEASE"]
    alice.start()
    alice.pay(bob, "first")
    time.sleep(2.5)
    file.rename(rotated)
    alice.command[0] = TESSA
    if not CONTROL:
        need(subprocess.run(alice.command, cwd=WORK, capture_output=True).returncode, "the second start did not fail")
    keys = [f"held-{number}" for number in range(5)]
    for key in keys:
        Later(alice.post, bob, key)
    need(wait_for(lambda: all(map(application.got, keys)), 5), "the payments did not arrive")
    alice.stop("KILL")
    alice.start()
    alice.stop()
    missing, doubled = miscounted(keys, audit_lines(rotated, file))
    words = f"of {len(keys)} delivered payments, {len(missing)} have no line and {len(doubled)} have two"
    return bool(missing or doubled), words


main(check)
