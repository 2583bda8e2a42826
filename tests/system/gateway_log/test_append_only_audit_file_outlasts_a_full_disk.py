"""An append-only audit file stays whole on a full disk.

The audit file is append-only, and its disk fills in the middle of a line. The gateway is then killed and started again.
Once there is room, each payment must have one whole line. Control: the disk does not fill.
"""

import subprocess
from collections import Counter

from harness.applications import Application
from harness.commands import run
from harness.disks import Volume
from harness.gateways import Gateway, audit_lines, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import fault, judge, need


def test_append_only_audit_file_outlasts_a_full_disk() -> None:
    start_network()
    volume = Volume(16)
    audit, filler = volume.path / "audit", volume.path / "filler"
    audit.touch()
    run("chattr", "+a", audit)
    alice, bob, keys = Gateway("alice", audit=audit), Gateway("bob", Application()), []

    def pay(count):
        for _ in range(count):
            keys.append(f"payment-{len(keys)}")
            alice.pay(bob, keys[-1])

    for is_killed in False, True:
        pay(5)
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1k", "conv=fsync"], capture_output=True)
        pay(200)
        need(CONTROL or wait_for(lambda: alice.health()[0] != 200, 5), "the full disk raised no alarm")
        if is_killed:
            alice.kill()
        filler.unlink(missing_ok=True)
        if is_killed:
            alice.start()
        need(wait_for(lambda: alice.health()[0] == 200, 15), "the gateway did not recover")
    alice.stop()
    try:
        lines = Counter(it["key"] for it in audit_lines(audit) if it["outcome"] == "acknowledged")
    except ValueError as error:
        fault(f"a line is torn: {error}")
    times = Counter(lines[key] for key in keys)
    judge(list(times) != [1], f"payments by their number of lines: {dict(times)}")
