"""A gateway and `recv --out` run with a limit on the size of files, as from `ulimit -f` or `LimitFSIZE=`.

A file that cannot be written should give a refusal, but SIGXFSZ kills a program that lets it.
Control: they start with that signal ignored.
"""

import subprocess

from harness import CONTROL, TESSA, WORK, Application, Gateway, main, need

LIMITED = ["env", *["--ignore-signal=XFSZ"] * CONTROL, "prlimit", "--fsize=500000"]


def fault_of_gateway():
    alice, bob = Gateway("alice", audit=WORK / "audit", start=False), Gateway("bob", Application())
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


def check():
    faults = [it for it in (fault_of_gateway(), fault_of_recv()) if it]
    return bool(faults), "; ".join(faults) or "both refused, and went on"


main(check)
