"""The audit file is append-only (chattr +a), and its disk is full for a moment.

Each message must have one line (G9). A batch is written in part, and cannot be cut off again. So
`prepare_audit` (audit/files.rs) takes the file up anew, and the whole batch is added once more, the lines
that the file has taken too.
Control: the file is an ordinary one.
"""

import json
import threading
import time

from harness import CONTROL, Application, Disk, Gateway, Later, holding, main, miscounted, need, sh, wait_for


def check():
    disk, release = Disk(), threading.Event()
    file, application = disk.path / "audit.jsonl", Application(holding("held", release))
    file.touch()
    if not CONTROL:
        sh("chattr", "+a", file)
    alice, bob = Gateway("alice", audit=file), Gateway("bob", application)
    alice.pay(bob, "first")
    keys = [f"held-{number}" for number in range(40)]
    posts = [Later(alice.post, bob, key, timeout=20) for key in keys]
    need(wait_for(lambda: all(map(application.got, keys)), 10), "the payments did not arrive")
    disk.fill()
    # They then end in one batch, as under load.
    alice.signal("STOP")
    release.set()
    time.sleep(0.1)
    alice.signal("CONT")
    need(all(post.result().status == 200 for post in posts), "a payment failed")
    need(wait_for(lambda: alice.health()[0] != 200, 5), "no write failed")
    disk.free()
    need(wait_for(lambda: alice.health()[0] == 200, 10), "the gateway did not recover")
    alice.stop()
    lines, torn = [], 0
    for line in file.read_text().splitlines():
        try:
            lines.append(json.loads(line))
        except ValueError:
            torn += 1
    missing, doubled = miscounted(keys, lines)
    words = f"of {len(keys)} payments, {len(missing)} have no line and {len(doubled)} have two; {torn} lines are torn"
    return bool(missing or doubled), words


main(check)
