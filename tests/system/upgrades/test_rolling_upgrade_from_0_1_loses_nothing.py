"""An upgrade from 0.1, one process at a time, loses no message.

Routers, replicas and hosts are upgraded in the changelog's order, while a payer sends all the time. Control: the same
restarts, into 0.1 again.
"""

import shutil
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

import pytest

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL, OLD_TESSA, TESSA
from harness.timing import wait, within
from harness.verdict import Fault, judge_faults, need, say


@pytest.mark.xfail(raises=Fault, reason="OP-18: the upgrade from 0.1 takes an outage")
@pytest.mark.needs_release("0.1")
def test_rolling_upgrade_from_0_1_loses_nothing() -> None:
    net = Network(program=OLD_TESSA)
    house, bank = (net.member(name, routers=2, replicas=3) for name in ("house", "bank"))
    net.link(house, bank, (0, 0)), net.link(house, bank, (1, 1))
    net.enrol()
    for node in net.nodes:
        shutil.copytree(node.member.dir, node.dir)
        node.start(OLD_TESSA)
    net.settle()
    new, bind = OLD_TESSA if CONTROL else TESSA, "127.1.0.101:31000"
    Path("payment").write_text("pay 100 EUR")
    state, results = {"payer": OLD_TESSA, "step": "before"}, {}

    def receive(program):
        command = [program, "recv", "--net", house.dir, "--bind", bind]
        process = subprocess.Popen(command, stdout=open("received", "w"))
        wait("the receiver", lambda: Path("received").read_text())
        return process

    def pay():
        words = ["send", f"{house.ia},{bind}/0", "payment", "--net", bank.dir]
        return tessa(*words, check=False, program=state["payer"]).returncode == 0

    def keep_paying():
        while (step := state["step"]) is not None:
            with turn:
                results.setdefault(step, Counter())["acknowledged" if pay() else "failed"] += 1
            time.sleep(0.2)

    receiver, turn = receive(OLD_TESSA), threading.Lock()
    wait("a first payment", pay)
    payer = threading.Thread(target=keep_paying)
    payer.start()
    never_ok = []
    for step, nodes in (
        ("routers", house.routers + bank.routers),
        ("house's replicas", house.replicas),
        ("bank's replicas", bank.replicas),
    ):
        state["step"] = step
        for node in nodes:
            node.restart(new)
            if not within(10, node.is_ok):
                never_ok.append(str(node))
                say(f"{node} after 10 s: {node.health()!r}")
            time.sleep(3)
    with turn:
        state["step"] = "receiver"
        receiver.terminate(), receiver.wait()
        receive(new)
    time.sleep(8)
    with turn:
        state.update(payer=new, step="payer")
    time.sleep(8)
    state["step"] = None
    payer.join()
    need(results["payer"]["acknowledged"], "no payment passed after the upgrade")
    failed = {step: it["failed"] for step, it in results.items() if it["failed"]}
    say({step: dict(it) for step, it in results.items()})
    judge_faults(
        [
            failed and f"payments failed, each after 5 s, during these steps: {failed}",
            never_ok and f"/health never said ok, as the procedure needs, at {', '.join(never_ok)}",
        ],
        f"all {sum(it.total() for it in results.values())} payments were acknowledged",
    )
