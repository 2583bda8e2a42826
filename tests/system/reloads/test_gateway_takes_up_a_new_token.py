"""A token has leaked. The operator replaces its file and sends SIGHUP, as for every other file of a gateway.

Each token of the file must pay, and no other. A bad file leaves the last in force, with an alarm. Control: it is only added to.
"""

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, write
from harness.timing import wait
from harness.verdict import judge_faults

OLD, NEW = "the-token-that-has-leaked", "the-token-that-replaces-it"


def test_gateway_takes_up_a_new_token() -> None:
    start_network()
    alice, file = Gateway("alice", start=False), write("token", OLD)
    alice.command += ["--token-file", str(file)]
    alice.start()

    def admitted_after(text):
        def reloads():
            return alice.log.read_text().count("tokens")

        before = reloads()
        file.write_text(text)
        alice.reload()
        wait("the reload", lambda: reloads() > before, 10)
        return [it for it in (OLD, NEW) if alice.ask("GET", "/v1/log", {"Authorization": f"Bearer {it}"}).status == 200]

    def alarms():
        return alice.ask("GET", "/status", {"Authorization": f"Bearer {NEW}"}).body["alarms"]

    both = f"{OLD}\r\n\n{NEW}\n"
    steps = [(both, [OLD, NEW], False)] + [(NEW, [NEW], False), ("short", [NEW], True), (NEW, [NEW], False)] * (
        not CONTROL
    )
    faults = []
    for text, *right in steps:
        seen = [admitted_after(text), any("token" in it for it in alarms())]
        faults += [f"with {text!r}: {seen}"] * (seen != right)
    judge_faults(faults, "each file was in force at once")
