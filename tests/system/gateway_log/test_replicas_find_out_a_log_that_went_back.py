"""A gateway's log goes back or is replaced, and only its member's replicas know that.

Nobody gives an option. Control: the log is the right one.
"""

import shutil
import time
from pathlib import Path

import pytest

from gateway_log.machine import Machine, keep_from_witnesses
from harness.applications import Application
from harness.bank import Bank
from harness.commands import run
from harness.domains import Network
from harness.firewall import heal
from harness.gateways import MEMBERS, Gateway, start_network
from harness.pages import fetch
from harness.setting import CONTROL, LAST_RELEASE, WORK
from harness.timing import wait, wait_for
from harness.verdict import Unsure, fault, held, judge, need
from names.stored import store


def start_with_three_replicas():
    net = Network()
    bob, alice = net.add("bob", MEMBERS["bob"], core=True), net.add("alice", MEMBERS["alice"], replicas=3)
    net.link(bob, "child", alice)
    net.found(bob)
    net.start()
    wait("paths", lambda: alice.reaches(bob), 60)
    return alice


def is_witnessed(gateway):
    return gateway.ask("GET", "/status").body["is_witnessed"]


def metrics(gateway):
    return fetch(("127.0.0.1", gateway.port), "/metrics")[1]


def await_saving(gateway):
    wait("a majority's word", lambda: "\ntessa_gateway_log_unwitnessed 0\n" in metrics(gateway), 30)


def judge_id(gateway, former):
    """It must have a new one, and take no repeat for a new payment."""
    status = gateway.ask("GET", "/v1/messages/k", {"Tessa-Log": former}).status
    judge(status != (200 if CONTROL else 421), f"a request under the former id gets {status}")


def test_gateway_that_was_only_killed_keeps_its_id() -> None:
    """Its power is cut amid payments, again and again. Control: it is stopped."""
    start_network()
    machine = Machine("alice", is_witnessed=True)
    alice, bob, ids = machine.gateway, Gateway("bob", Application()), set()
    for turn in range(8):
        ids.add(alice.log_id()[:16])
        alice.warm(bob)
        wait("its witness", lambda: is_witnessed(alice), 30)
        connections = [alice.connect() for _ in range(20)]
        for number, connection in enumerate(connections):
            connection.sendall(alice.request(bob, f"{turn}-{number}"))
        time.sleep(turn / 1000)
        alice.stop("TERM" if CONTROL else "KILL")
        machine.volume.cut_power()
        alice.start()
    judge(len(ids | {alice.log_id()[:16]}) != 1, f"its log has had the ids {ids}")


def test_ledger_answers_for_the_former_id() -> None:
    """The client takes the manual's step for a log that is lost."""
    start_network()
    bank, machine = Bank(ledger=True), Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", bank.port, ledger=True)
    machine.take_snapshot()
    log = alice.log_header()
    alice.pay(bob, "k", timeout=20)
    machine.roll_back()
    told = [alice.ask("DELETE", f"/v1/messages/{it}?to={bob.address}&wait=20", log).outcome for it in ("k", "other")]
    alice.warm(bob)
    judge(told != ["acknowledged", "not_sent"], f"a key that was paid and one that was not are {told}")


def test_one_replica_is_dead_and_another_has_lost_its_disk() -> None:
    member = start_with_three_replicas()
    machine = Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", Application())
    machine.take_snapshot()
    former = alice.log_id()
    alice.pay(bob, "k", timeout=20)
    await_saving(alice)
    alice.kill()
    member.signal("KILL")
    member.stop()
    shutil.rmtree("alice-1/data")
    member.start()
    wait("its catching up", lambda: member.status(1).get("store") == "ready", 30)
    member.stop(3)
    machine.roll_back()
    judge_id(alice, former)


def test_gateway_pays_while_its_replicas_are_down_and_tells_them_later() -> None:
    member = start_network()["alice"]
    machine = Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", Application())
    alice.warm(bob)
    member.stop(1)
    machine.take_snapshot()
    former = alice.log_id()
    alice.pay(bob, "k", timeout=20)
    member.start(1)
    await_saving(alice)
    machine.roll_back()
    judge_id(alice, former)


def test_gateway_that_hears_late_stops() -> None:
    """It has written more records meanwhile than it had lost."""
    start_network()
    machine = Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", Application())
    machine.take_snapshot()
    former = alice.log_id()
    alice.pay(bob, "k", timeout=20)
    cut = keep_from_witnesses()
    machine.roll_back()
    for _ in range(10):
        alice.warm(bob)
    need(not is_witnessed(alice), "it has reached a witness")
    heal(cut)
    wait("its witness", lambda: is_witnessed(alice) if CONTROL else not alice.is_running(), 30)
    if not CONTROL:
        need("has gone back" in alice.log.read_text().splitlines()[-1], "it has stopped for another reason")
        alice.start()
    judge_id(alice, former)


def test_process_that_is_resumed_behind_its_twin_stops() -> None:
    """A paused process stands for a snapshot of memory, and its twin runs on a snapshot of the disk."""
    start_network()
    machine = Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", Application())
    alice.warm(bob)
    await_saving(alice)
    alice.signal("STOP")
    machine.take_snapshot()
    Path("clone").mkdir()
    run("mount", "-o", "loop", "snapshot", "clone")
    twin = Gateway("alice", state=WORK / "clone/log")
    if not CONTROL:
        twin.pay(bob, "k", timeout=20)
    twin.kill()
    alice.signal("CONT")
    alice.post(bob, "next")
    has_stopped = wait_for(lambda: not alice.is_running(), 3 if CONTROL else 30)
    judge(has_stopped == CONTROL, f"it has stopped: {has_stopped}; {alice.log.read_text()[-200:]}")


def test_original_does_not_start_on_a_machine_that_has_no_note_of_its_copy() -> None:
    start_network()
    alice = Gateway("alice", state=WORK / "old")
    alice.warm(Gateway("bob", Application()))
    alice.stop()
    shutil.copytree("old", "new")
    former, present = alice.command, [*alice.command[:-1], str(WORK / "new")]
    alice.command = [*present, "--new-id"]
    alice.start()
    await_saving(alice)
    alice.stop()
    shutil.rmtree("alice/data/payments/ended")
    alice.command = present if CONTROL else former
    try:
        alice.start()
    except Unsure:
        need(not CONTROL and "replaced by its copy" in alice.log.read_text(), "it did not start, for another reason")
        held("the original is refused")
    judge(not CONTROL, "it has started")


def test_original_pays_nothing_that_a_copy_at_other_addresses_has_settled() -> None:
    """The log is moved to another machine, and the first starts its gateway again. Control: it does not."""
    start_network()
    books = Application()
    original, bob = Gateway("alice", state=WORK / "old"), Gateway("bob", books, start=False)
    store(original, bob, "k", time.time() + 3600)
    original.stop()
    shutil.copytree("old", "new")
    copy = Gateway("alice", state=WORK / "new", start=False)
    copy.command.append("--new-id")
    copy.start()
    wait("its witness", lambda: is_witnessed(copy), 30)
    wait("the settling", lambda: copy.ask("PUT", "/v1/messages/k?outcome=not_sent").outcome == "not_sent", 90, gap=1)
    bob.start()
    if not CONTROL:
        original.launch(*original.command, stderr=original.log)
        wait("its end or its payment", lambda: books.has("k") or not original.is_running(), 60)
        need(books.has("k") or "replaced by its copy" in original.log.read_text(), "it has ended for another reason")
    judge(books.has("k"), "the original has paid a key that is not_sent", "nobody has paid it")


def test_copy_that_is_tried_out_ends_no_original() -> None:
    """It has addresses of its own. Control: no copy runs."""
    start_network()
    alice, bob = Gateway("alice", state=WORK / "log"), Gateway("bob", Application())
    former = alice.log_id()
    alice.pay(bob, "k", timeout=20)
    alice.stop()
    shutil.copytree("log", "copy")
    if not CONTROL:
        copy = Gateway("alice", state=WORK / "copy", start=False)
        copy.command.append("--new-id")
        copy.start()
        copy.warm(bob)
        await_saving(copy)
        copy.stop()
    alice.start()
    told = alice.ask("GET", "/v1/messages/k", {"Tessa-Log": former})
    judge(told.outcome != "acknowledged", f"the original says {told}")


@pytest.mark.upgrade
def test_replica_of_the_last_release_holds_up_no_start_and_is_told_once_it_is_upgraded() -> None:
    member = start_network()["alice"]
    member.stop(1)
    member.start(1, program=LAST_RELEASE)
    wait("the replica", member.status, 30)
    machine = Machine("alice", is_witnessed=True)
    alice, bob = machine.gateway, Gateway("bob", Application())
    machine.take_snapshot()
    former = alice.log_id()
    alice.pay(bob, "k", timeout=20)
    if is_witnessed(alice) or alice.health()[0] != 200:
        fault(f"beside that replica it is witnessed, or its health is {alice.health()}")
    member.stop(1)
    member.start(1)
    await_saving(alice)
    machine.roll_back()
    judge_id(alice, former)
