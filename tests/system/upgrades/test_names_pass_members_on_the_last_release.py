"""Names pass a core and a member on the last release, and lead to its gateways too."""

import time
from pathlib import Path

import pytest

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.process import Process
from harness.setting import LAST_RELEASE, TESSA
from harness.timing import wait_for
from harness.verdict import judge
from names.named import NAME, publish, wait_until_known


@pytest.mark.upgrade
def test_names_pass_members_on_the_last_release() -> None:
    members, faults = start_network(), []

    def expect(what, got, right):
        faults.extend([f"{what}: {got}, and not {right}"] * (got != right))

    for name in "core2", "carol":
        members[name].stop(1)
        Process().launch(LAST_RELEASE, "control", "control-1", "--net", f"{name}-1", stderr=Path(f"{name}-old.log"))
    olds, news = Application(), Application()
    old, new = Gateway("bob", olds, program=LAST_RELEASE), Gateway("bob", news)
    alice, carol = Gateway("alice"), Gateway("carol")
    publish([old, new], alice)
    # An instance that has yet to hear its name declines, and is then passed over for a second.
    for it in old, new:
        wait_until_known([old, new], it)
    expect(
        "payments by name", {alice.post(NAME, f"first-{n}", timeout=20).outcome for n in range(40)}, {"acknowledged"}
    )
    expect("the last release has about half", 17 <= len(olds.deliveries) <= 23, True)
    expect(
        "the last release pays from a folder with names",
        old.post(new, "by-address", timeout=20).outcome,
        "acknowledged",
    )
    # A new name spreads to each member by itself, and until then a payment is rightly not sent.
    wait_until_known([old, new], carol)
    expect("a name behind its replicas", carol.post(NAME, "by-name", timeout=30).outcome, "acknowledged")
    expect("an address behind them", carol.post(new, "named", timeout=30).outcome, "acknowledged")
    for net, program in ("carol", TESSA), ("alice", LAST_RELEASE):
        shown = tessa(f"name show {NAME.address} --net {net}", check=False, program=program).stdout
        expect(f"`show` across releases at {net}", new.address in shown, True)
    expect("the last release pulls", tessa("pki pull --net bob", check=False, program=LAST_RELEASE).returncode, 0)
    expect("health", wait_for(lambda: {it.page("/health").strip() for it in members.values()} == {"ok"}, 20), True)

    old.kill()
    took = []
    for n in range(40):
        took.append(alice.post(NAME, f"second-{n}", timeout=2).took)
        time.sleep(0.2)
    expect(
        "payments that waited for a dead gateway of the last release",
        [n for n, it in enumerate(took) if it > 0.9 and n > 3],
        [],
    )
    old.start()
    time.sleep(4)
    before = len(olds.deliveries)
    expect("payments after its return", {alice.post(NAME, f"third-{n}").outcome for n in range(10)}, {"acknowledged"})
    expect("it is back", len(olds.deliveries) > before, True)
    judge(bool(faults), "; ".join(faults), "names and payments passed")
