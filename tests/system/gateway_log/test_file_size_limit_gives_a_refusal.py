"""A gateway and `recv --out` refuse what a limit on the size of files keeps them from writing, and go on.

The limit is as from `ulimit -f` or `LimitFSIZE=`. Control: they start with SIGXFSZ ignored.
"""

import subprocess

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import judge, need

LIMITED = ["env", *["--ignore-signal=XFSZ"] * CONTROL, "prlimit", "--fsize=500000"]


def fault_of_gateway():
    alice, bob = Gateway("alice", start=False), Gateway("bob", Application())
    alice.command = LIMITED + alice.command
    alice.start()
    replies = (alice.post(bob, f"payment-{n}") for n in range(3000))
    reply = next((it for it in replies if it.status != 200), None)
    need(reply, "the limit was not reached")
    is_refused = reply.status == 507 and alice.is_running()
    return not is_refused and f"the gateway's client got {reply}, and its exit status is {alice.process.poll()}"


def fault_of_recv():
    command = [*LIMITED, TESSA, "recv", "--net", "bob", "--out", "inbox"]
    recv = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    (WORK / "large").write_bytes(bytes(600_000))
    command = [TESSA, "send", recv.stdout.readline().strip(), "large", "--net", "alice"]
    code = subprocess.run(command, capture_output=True).returncode
    return (code, recv.poll()) != (1, None) and f"send exited with {code}, and recv with {recv.poll()}"


def test_file_size_limit_gives_a_refusal() -> None:
    start_network()
    faults = [it for it in (fault_of_gateway(), fault_of_recv()) if it]
    judge(bool(faults), "; ".join(faults) or "both refused, and went on")
