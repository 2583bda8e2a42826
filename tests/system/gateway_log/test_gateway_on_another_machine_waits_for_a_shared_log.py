"""A second machine mounts the volume of a running gateway's log, as a standby or a new pod does. It must wait (PU-1).

Over NFS and FUSE, Linux keeps a folder's flock on the machine that took it. Only a file's lock reaches the server.
So here the second gateway's flock of the folder itself always succeeds, and every other lock works as usual.
Control: that lock works too.
"""

import os
import select
import subprocess

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import fault, held, need


def test_gateway_on_another_machine_waits_for_a_shared_log() -> None:
    start_network()
    books, state = Application(), WORK / "log"
    first, bob = Gateway("alice", state=state), Gateway("bob", books)
    first.warm(bob)
    second = Gateway("alice", state=state, start=False)
    local_lock = ["-P", state, "-e", "trace=flock", "-e", "inject=flock:retval=0"]
    prefix = [] if CONTROL else ["strace", "-f", "--seccomp-bpf", "-o", os.devnull, *local_lock]
    second.launch(*prefix, *second.command, stdout=subprocess.PIPE, stderr=second.log)
    printed = second.process.stdout
    if not (select.select([printed], [], [], 5)[0] and printed.readline()):
        need("waiting for the last gateway" in second.log.read_text(), "it did not start, for another reason")
        first.pay(bob, "payment")
        held("the second gateway does not start beside the first")
    first.pay(bob, "payment")
    fault(
        f"both run, with {len({first.log_id(), second.log_id()})} id; the application has the payment: "
        f"{books.has('payment')}; a void at the second says {second.void('payment')}; /health says {second.health()[1]}"
    )
