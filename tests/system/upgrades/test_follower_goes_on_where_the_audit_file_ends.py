"""The changelog's step from `--audit FILE` to a follower gives each payment one line. The last release is killed."""

import json

import pytest

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, audit_lines, start_network
from harness.setting import LAST_RELEASE, TESSA, WORK
from harness.timing import wait
from harness.verdict import judge


@pytest.mark.upgrade("7ac72b3e")
def test_follower_goes_on_where_the_audit_file_ends() -> None:
    start_network()
    state, file, keys = WORK / "log", WORK / "audit", [f"payment-{n}" for n in range(30)]
    alice, bob = Gateway("alice", state=state, program=LAST_RELEASE, start=False), Gateway("bob", Application())
    alice.command += ["--audit", str(file)]

    def after(position):
        return list(map(json.loads, run(TESSA, "gateway", "audit", "--state", state, "--after", position).splitlines()))

    alice.start()
    for key in keys[:20]:
        alice.pay(bob, key, timeout=20)
    wait("a line", lambda: audit_lines(file), 10)
    alice.kill()
    alice.command = [TESSA, *alice.command[1:-2]]
    alice.start()
    for key in keys[20:]:
        alice.pay(bob, key, timeout=20)
    earlier = audit_lines(file)
    (position,) = (it["position"] for it in after("start") if it["id"] == earlier[-1]["id"])
    found = [it["key"] for it in earlier + after(position)]
    judge(found != keys, f"the file has {len(earlier)} lines, and with the follower's they are {found}")
