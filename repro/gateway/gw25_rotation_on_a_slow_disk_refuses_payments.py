"""The audit file is rotated as the manual says, on a disk that answers every sync in 0.6 s.

Messages are refused only while the disk "has not answered for 2 s" (G8, G10), and these have 15 s. But the
2 s are counted over a whole commit (`watch` in audit/writer.rs), and one that reopens the file makes four
syncs. So all that waits for it is declined, for good. Release 0.2.0 delivers them all.
Control: the same disk, with no rotation.
"""

import time
from collections import Counter

from harness import CONTROL, WORK, Application, Gateway, Later, audit_lines, main, slow_down


def check():
    file, rotated = WORK / "audit.jsonl", WORK / "audit.jsonl.1"
    alice, bob = Gateway("alice"), Gateway("bob", Application(), audit=file)
    alice.pay(bob, "first")
    slow_down(bob.process.pid, "fdatasync,fsync", 0.6)
    posts = []
    for number in range(160):
        if number == 40 and not CONTROL:
            file.rename(rotated)
            bob.signal("HUP")
        posts.append(Later(alice.post, bob, f"k{number}", timeout=15))
        time.sleep(0.05)
    refused = sum(post.result().status != 200 for post in posts)
    bob.stop()
    reasons = Counter(line["reason"] for line in audit_lines(rotated, file) if line["reason"])
    return bool(refused), f"{refused} of {len(posts)} payments were refused: {dict(reasons)}"


main(check)
