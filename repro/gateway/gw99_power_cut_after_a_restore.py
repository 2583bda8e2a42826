"""A log is restored from a copy and started with --new-id. It takes a payment, and then the power fails.

The kernel has not written the restored files back by then. A gateway that builds on them without syncing them
finds its log damaged, and the payment's record is out of reach.
Control: the operator syncs after the restore.
"""

from harness import CONTROL, WORK, Application, Gateway, Unsure, Volume, main, sh


def check():
    volume = Volume(64)
    state, backup = volume.path / "state", WORK / "backup"
    alice, bob = Gateway("alice", state=state), Gateway("bob", Application())
    alice.warm(bob)
    alice.stop()
    sh("mv", state, backup)
    sh("cp", "-a", backup, state)
    if CONTROL:
        sh("sync", "-f", state)
    alice.command.append("--new-id")
    alice.start()
    alice.command.pop()
    alice.pay(bob, "payment")
    alice.kill()
    volume.cut_power()
    try:
        alice.start()
    except Unsure:
        return True, f"the gateway does not start: {alice.log.read_text().splitlines()[-1]}"
    outcome = alice.outcome("payment", wait=10)
    return outcome != "acknowledged", f"after the power cut the payment is {outcome}"


main(check)
