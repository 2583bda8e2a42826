"""A follower that goes on after its file's last line has each line once, whatever became of it or the file (GW-9)."""

import subprocess
import time
from collections import Counter

from harness.applications import Application
from harness.disks import Volume
from harness.gateways import Follower, Gateway, logged, start_network
from harness.setting import CONTROL, WORK
from harness.timing import Later, wait_for
from harness.verdict import judge, need

STATE = WORK / "log"


def set_up():
    start_network()
    alice, bob, keys = Gateway("alice", state=STATE), Gateway("bob", Application()), []

    def pay(count):
        for _ in range(count):
            keys.append(f"payment-{len(keys)}")
            alice.pay(bob, keys[-1], timeout=20)

    return alice, bob, pay, keys


def judge_lines(follower, keys):
    wait_for(lambda: len(follower.keys()) >= len(keys), 10)
    judge(follower.keys() != keys, f"payments by their lines: {Counter(map(follower.keys().count, keys))}")


def test_kills_of_the_gateway_and_of_its_follower_repeat_no_line() -> None:
    """Four clients pay throughout. Control: nothing is killed."""
    alice, bob, _, _ = set_up()
    follower, ends = Follower(STATE), time.time() + 12

    def load(client):
        while time.time() < ends:
            if alice.post(bob, f"{client}-{time.time_ns()}", timeout=1).status is None:
                time.sleep(0.05)

    for client in range(4):
        Later(load, client)
    for turn in range(20):
        time.sleep(0.4)
        if not CONTROL:
            need(follower.is_running(), f"the follower has failed: {follower.errors.read_text()}")
            victim = follower if turn % 3 else alice
            victim.kill()
            victim.start()
    time.sleep(max(0, ends + 4 - time.time()))
    alice.stop()
    lines = [it for it in logged(STATE) if it["outcome"] != "unknown"]
    need(len(lines) > 100, "there was no load")
    is_same = wait_for(lambda: [it for it in follower.lines() if it["outcome"] != "unknown"] == lines, 10)
    judge(not is_same, f"the log has {len(lines)} outcomes, and the follower {len(follower.lines())} lines")


def test_file_that_is_restored_has_no_gap() -> None:
    """Control: it is not restored."""
    _, _, pay, keys = set_up()
    follower = Follower(STATE)
    pay(20)
    backup = follower.file.read_bytes()
    pay(20)
    follower.stop()
    if not CONTROL:
        follower.file.write_bytes(backup)
    follower.start()
    pay(3)
    judge_lines(follower, keys)


def test_full_disk_stops_the_follower_and_no_payment() -> None:
    """Control: its file's disk does not fill."""
    _, _, pay, keys = set_up()
    volume = Volume(16)
    follower, filler = Follower(STATE, volume.path / "audit"), volume.path / "filler"
    pay(5)
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1k", "conv=fsync"], capture_output=True)
    pay(200)
    if not CONTROL:
        need("No space" in follower.refusal(), "the full disk was not reported")
        filler.unlink()
        follower.start()
    judge_lines(follower, keys)
