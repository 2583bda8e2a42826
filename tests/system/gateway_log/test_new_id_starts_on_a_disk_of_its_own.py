"""A log is restored onto a new disk, which is mounted at `--state`, and the gateway runs as a user of its own.

Such a folder has `lost+found`, which only root may open. A plain start does not mind that. `--new-id`, which the
manual asks for, opens every name in the folder and so refuses to start. Control: there is no `lost+found`.
"""

import shutil

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK
from harness.verdict import Unsure, judge


def check():
    def new_disk():
        state.mkdir(exist_ok=True)
        run("chown", "-R", "4242:4242", state)
        if not CONTROL:
            (state / "lost+found").mkdir(0o700)

    state, bob = WORK / "log", Gateway("bob", Application())
    WORK.chmod(0o755)
    run("chown", "-R", "4242:4242", WORK / "alice")
    alice = Gateway("alice", state=state, program=shutil.copy(TESSA, WORK), start=False)
    alice.command[:0] = ["setpriv", "--reuid=4242", "--regid=4242", "--clear-groups"]
    new_disk()
    alice.start()
    alice.pay(bob, "payment", timeout=20)
    alice.stop()
    shutil.copytree(state.rename(WORK / "backup"), state, ignore=shutil.ignore_patterns("lost+found"))
    new_disk()
    alice.command.append("--new-id")
    try:
        alice.start()
    except Unsure:
        return True, f"it ends with {alice.wait()}: {alice.log.read_text().splitlines()[-1].replace(str(WORK), '')}"
    outcome = alice.outcome("payment")
    return outcome != "acknowledged", f"it starts, and the key is {outcome}"


def test_new_id_starts_on_a_disk_of_its_own() -> None:
    start_network()
    judge(*check())
