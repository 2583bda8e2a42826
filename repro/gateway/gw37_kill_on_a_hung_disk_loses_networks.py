"""The audit disk of a busy gateway hangs, and the gateway is killed 4 s later. Its machine stays up.

A message gives up its page in /dev/shm after waiting 1 s for its final line to be saved, and the next one overwrites
it. So the lines that the next start adds have no networks. Control: the disk does not hang.
"""

import time
from itertools import count

from harness import CONTROL, WORK, Application, Gateway, Later, audit_lines, main, need, sh, slow_down


def book(delivery):
    time.sleep(0.5)
    return 204


def check():
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")
    application, numbers = Application(book), count()
    alice, bob = Gateway("alice", audit=WORK / "audit"), Gateway("bob", application)
    alice.pay(bob, "earlier")

    def keep_paying():
        while alice.post(bob, f"payment-{next(numbers)}").status:
            time.sleep(0.05)

    for _ in range(10):
        Later(keep_paying)
        time.sleep(0.05)
    time.sleep(2)
    tracer = None if CONTROL else slow_down(alice.process.pid, "fsync,fdatasync", 20)
    time.sleep(4)
    alice.signal("KILL")
    if tracer:
        tracer.kill()
    alice.wait()
    alice.start()
    alice.stop()
    added = [it for it in audit_lines(WORK / "audit") if it["outcome"] == "unknown" and application.got(it["key"])]
    need(added, "no payment was under way")
    blank = [it for it in added if it["networks"] is None]
    return bool(blank), f"{len(blank)} of {len(added)} lines for delivered payments that the start added lack networks"


main(check)
