"""`tessa send --timeout 9999999`, meant as "keep trying", to a sound gateway with a sound application.

It must be delivered (G15), as by release 0.2.0. But the gate sets TCP_USER_TIMEOUT to the time left
(`poll_send` in http/gate.rs), and Linux refuses more than 2^31 ms, or 24.8 days. So each write fails.
Control: a timeout of 23 days.
"""

import subprocess

from harness import CONTROL, TESSA, WORK, Application, Gateway, main


def check():
    bob, timeout = Gateway("bob", Application()), "2000000" if CONTROL else "9999999"
    (WORK / "payment").write_text("pay 100")
    command = [TESSA, "send", bob.address, "payment", "--net", "alice", "--timeout", timeout]
    done = subprocess.run(command, cwd=WORK, capture_output=True, text=True, timeout=60)
    return done.returncode != 0, f"send exited with {done.returncode}: {(done.stdout + done.stderr).strip()}"


main(check)
