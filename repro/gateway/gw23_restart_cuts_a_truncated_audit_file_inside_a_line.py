"""The audit file is rotated as by logrotate's `copytruncate`, fills again, and the gateway crashes.

Each message must have one whole line (G9, G10). But the log's mark still has the file's inode and a
length that the file has reached again, now inside a line. The restart takes the rest of that line for
a torn write, cuts the file there, and adds the log's lines again (`missing_lines` in audit/files.rs).
Control: the file is rotated by its name and SIGHUP.
"""

import json
import os
import time

from harness import CONTROL, WORK, Application, Gateway, main, miscounted


def check():
    file, rotated = WORK / "audit.jsonl", WORK / "audit.jsonl.1"
    alice, bob = Gateway("alice", audit=file), Gateway("bob", Application())
    before, after = [f"earlier-{it}" for it in range(5)], [f"k{it}" for it in range(50)]
    for key in before:
        alice.pay(bob, key)
    time.sleep(2)
    if CONTROL:
        file.rename(rotated)
        alice.signal("HUP")
    else:
        rotated.write_bytes(file.read_bytes())
        os.truncate(file, 0)
    for key in after:
        alice.pay(bob, key)
    alice.stop("KILL")
    alice.start()
    alice.stop()
    lines, torn = [], 0
    for line in (rotated.read_text() + file.read_text()).splitlines():
        try:
            lines.append(json.loads(line))
        except ValueError:
            torn += 1
    missing, doubled = miscounted(before + after, lines)
    words = f"{torn} lines are cut short, {len(missing)} messages have no line, and {len(doubled)} have two"
    return bool(torn or missing or doubled), words


main(check)
