"""A carrier that the payer has forbidden cannot draw the answers back across itself by repeating an old packet.

alice pays through north, and then forbids it. 6 s later north begins to repeat one packet that it carried before.
The application takes 50 ms, and answers with 300 bytes. Control: north repeats nothing.
"""

import time
from threading import Event

import pytest

from harness.applications import Application, Delivery
from harness.lab import ALLOW_ALL, avoiding
from harness.setting import CONTROL, write
from harness.timing import Later, wait
from harness.verdict import Fault, judge, need

from .carrier import DATA, NORTH, Carrier, Packet, crosses_north

ANSWER = b"x" * 300


def test_replayed_packet_diverts_no_answer() -> None:
    def answer(delivery: Delivery) -> int:
        time.sleep(0.05)
        delivery.answer = ANSWER
        return 200

    def note(packet: Packet) -> bool:
        seen.append(packet)
        return True

    def repeat(packet: Packet) -> None:
        while not CONTROL:
            carrier.send_on(packet.data)
            time.sleep(0.01)

    seen: list[Packet] = []
    policy = write("policy.yaml", ALLOW_ALL)
    carrier = Carrier(Application(answer), policy)
    carrier.outward = note
    carrier.pay(1)
    old = max((it for it in seen if it.kind == DATA), key=lambda it: len(it.data))

    policy.write_text(avoiding(NORTH))
    carrier.payer.reload()
    need(not crosses_north(carrier.pay(6)[-1]), "the payer has not taken up its policy")
    seen.clear()
    carrier.homeward = note
    Later(repeat, old)
    replies = carrier.pay(5, rate=10)

    diverted = sum(len(it.datagram) > len(ANSWER) for it in seen)
    admitted = sum(NORTH in (it.body["answer"] or {}).get("networks", []) for it in replies)
    judge(diverted, f"of {len(replies)} answers, {diverted} crossed north, and {admitted} are said to have")


def play_held_payment(withholds: bool) -> None:
    """The application holds a payment until north has been forbidden. North keeps sending on its packets."""

    def answer(delivery: Delivery) -> int:
        if delivery.key == "held":
            release.wait()
            delivery.answer = ANSWER
        return 200

    def repeat(packets: list[Packet]) -> None:
        while not CONTROL:
            for packet in packets:
                carrier.send_on(packet.data)
            time.sleep(0.01)

    release, policy, kept, sizes = Event(), write("policy.yaml", ALLOW_ALL), [], []
    carrier = Carrier(Application(answer), policy)
    carrier.outward = lambda packet: not kept.append(packet)
    Later(carrier.payer.post, carrier.payee, "held", timeout=50)
    wait("the payment's arrival", lambda: carrier.application.has("held"))
    if withholds:
        time.sleep(0.5)
        kept = []
        carrier.outward = lambda packet: bool(kept.append(packet))
        while not kept:
            time.sleep(0.001)
    else:
        Later(repeat, [it for it in kept if it.kind == DATA])
    policy.write_text(avoiding(NORTH))
    carrier.payer.reload()
    wait("the new policy", lambda: not crosses_north(carrier.pay(0.1 if withholds else 0.5)[-1]))
    carrier.homeward = lambda packet: not sizes.append(len(packet.datagram))
    release.set()
    if withholds:
        Later(repeat, kept)
    got = carrier.payer.ask("GET", "/v1/messages/held?wait=30").body.get("answer") or {}
    need(got.get("body") == ANSWER.decode(), f"the answer is {got}")
    time.sleep(1)
    diverted = sum(it > len(ANSWER) for it in sizes)
    judge(diverted, f"the answer crossed north {diverted} times")


def test_replayed_payment_does_not_fetch_its_own_answer() -> None:
    play_held_payment(withholds=False)


@pytest.mark.xfail(raises=Fault, strict=False, reason="CO-1: a packet that was held back looks like a slow path's")
def test_held_packets_divert_no_answer() -> None:
    play_held_payment(withholds=True)
