"""A carrier that drops long replies is left within 1 s, also if the other is much further.

Bob's answers of 400 bytes come in the receipts. core1's link to Alice then drops packets over 500 bytes, towards her only.
The round trips are 70 ms by core1 and 190 ms by core2. Control: nothing is dropped.
"""

import time

from harness.applications import Application
from harness.gateways import MEMBERS, Gateway
from harness.setting import CONTROL
from harness.timing import Later, sleep_until, tally
from harness.verdict import judge, need
from policy.carriers_lab import start_far_lab
from policy.test_working_shared_path_is_kept import SHARED_LINK, degrade

RATE = 5


def test_probes_draw_no_reply_to_a_bad_carrier() -> None:
    def answer(delivery):
        delivery.answer = b"a" * 400
        return 200

    start_far_lab()
    degrade(SHARED_LINK, "delay_ms: 50")
    time.sleep(3)
    alice, bob = Gateway("alice"), Gateway("bob", Application(answer))
    for number in range(15):
        networks = alice.pay(bob, f"first-{number}", timeout=20).body["networks"]
    need(MEMBERS["core1"] in networks, "payments do not take the faster carrier")
    if not CONTROL:
        degrade(f"{MEMBERS['core1']}#1", "hostile: true, one_way: true, mtu: 500")
    began, posts = time.monotonic(), []
    for n in range(15 * RATE):
        sleep_until(began + n / RATE)
        posts.append(Later(alice.post, bob, f"payment-{n}", bytes(600)))
    replies = [it.result() for it in posts]
    worst = [round(max(it.took for it in replies[n : n + RATE]), 1) for n in range(0, len(replies), RATE)]
    late = sum(it.took > 1 for it in replies[2 * RATE :])
    judge(
        late > 3,
        f"{late} took over 1 s from 2 s on; {tally(it.outcome for it in replies)}; slowest each second: {worst}",
    )
