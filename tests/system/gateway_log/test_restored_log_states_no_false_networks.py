"""A restored log's line for a stored message lists the networks that it took, or is `estimated`.

The message is put off once by way of core1, and is in the outbox at the backup. It is then booked by way of core2.
Control: no restore.
"""

import shutil
import time

from harness.applications import Application
from harness.gateways import MEMBERS, Gateway, logged, read_reply, start_network
from harness.setting import CONTROL, WORK, write
from harness.timing import wait_for
from harness.verdict import judge, need


def test_restored_log_states_no_false_networks() -> None:
    start_network()
    application, state = Application(lambda it: 429), WORK / "state"

    def avoid(core):
        return write("policy.yaml", f"acl: ['- {MEMBERS[core]}', '+']")

    alice, bob = Gateway("alice", state=state, policy=avoid("core2")), Gateway("bob", application)
    with alice.connect() as connection:
        connection.sendall(alice.request(bob, "k", deadline=time.time() + 3600).replace(b" HTTP", b"&wait=0 HTTP", 1))
        need(read_reply(connection, 0).body.get("stored"), "it was not stored")
    wait_for(lambda: application.has("k"), 20, "the first offer")
    alice.stop()
    shutil.copytree(state, "backup")
    application.answer = lambda it: 204
    avoid("core1")
    alice.start()
    need(alice.outcome("k", 20) == "acknowledged", "it was not delivered")
    if not CONTROL:
        alice.kill()
        shutil.rmtree(state)
        shutil.move("backup", state)
        alice.command.append("--new-id")
        alice.start()
        need(alice.outcome("k", 20) == "acknowledged", "the restored log got no verdict")
    [line] = logged(state)
    is_false = line["networks"] is not None and MEMBERS["core2"] not in line["networks"] and not line.get("estimated")
    judge(
        is_false, f"it was booked by way of core2; the line has {line['networks']}, estimated: {line.get('estimated')}"
    )
