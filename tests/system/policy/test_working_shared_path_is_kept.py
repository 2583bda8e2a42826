"""Payments take a path that their receiver forbids "only while no shared path works".

Bob forbids the faster of two carriers, and has answered. The other carrier works throughout.
"""

import time

import pytest

from harness.applications import Application
from harness.commands import run
from harness.gateways import MEMBERS, Gateway
from harness.setting import CONTROL, TESSA, WORK
from harness.timing import Later, sleep_until
from harness.verdict import Fault, judge, need
from policy.carriers_lab import start_far_lab
from policy.taps import gateway

FORBIDDEN_LINK, SHARED_LINK = f"{MEMBERS['core1']}#2", f"{MEMBERS['core2']}#4"
RATE = 20


def degrade(link, keys):
    run(TESSA, "lab", "fault", "--dir", WORK / "lab", f'{{do: degrade, link: "{link}", {keys}}}')


def steered_pair():
    def answer(delivery):
        delivery.answer = b"booked"
        return 200

    time.sleep(3)
    alice, bob = Gateway("alice"), gateway("bob", MEMBERS["core1"], Application(answer))
    for _ in range(5):
        alice.warm(bob)
    return alice, bob


def pay(alice, bob, sizes):
    began, posts = time.monotonic(), []
    for number, size in enumerate(sizes):
        sleep_until(began + number / RATE)
        posts.append(Later(alice.post, bob, f"payment-{number}", bytes(size), 30))
    strays = [n for n, it in enumerate(posts) if MEMBERS["core1"] in it.result().body.get("networks", [])]
    need(len(strays) < len(posts) / 5, f"it got much worse: {len(strays)} of {len(posts)} payments strayed")
    judge(
        strays,
        f"{len(strays)} of {len(posts)} payments crossed the carrier that Bob forbids, in the seconds "
        f"{sorted({n // RATE for n in strays})}, with sizes of {sorted({sizes[n] for n in strays})}",
    )


@pytest.mark.xfail(raises=Fault, strict=False, reason="WS-3: now and then a few payments stray beside a large one")
def test_large_payment_sends_none_astray() -> None:
    """The shared line has 10 Mbit/s, and one payment in each 10 s has 2 MB. Control: all are small."""
    start_far_lab()
    degrade(SHARED_LINK, "bandwidth_mbit: 10")
    sizes = [2_000_000 if n % (10 * RATE) == 3 * RATE and not CONTROL else 2425 for n in range(30 * RATE)]
    pay(*steered_pair(), sizes)


@pytest.mark.xfail(raises=Fault, strict=False, reason="WS-4: on a long path, a few losses by chance end the steering")
@pytest.mark.long
def test_slight_loss_on_a_long_path_sends_no_payment_astray() -> None:
    """The shared path has a round trip of 220 ms, and loses 1% of its packets. Control: it loses none."""
    start_far_lab()
    for link in FORBIDDEN_LINK, SHARED_LINK:
        degrade(link, "delay_ms: 65")
    pair = steered_pair()
    degrade(SHARED_LINK, f"hostile: true, delay_ms: 65, loss: {0.0 if CONTROL else 0.01}")
    pay(*pair, [2425] * 60 * RATE)
