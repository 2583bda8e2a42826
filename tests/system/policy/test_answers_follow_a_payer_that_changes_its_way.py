"""The payer leaves its carrier while the application holds its payments. Their answers follow it, and say so."""

import threading
import time

from failover.carrier import HELLO, NORTH, SOUTH, WELCOME, Carrier
from harness.applications import Application
from harness.lab import ALLOW_ALL, avoiding
from harness.setting import CONTROL, WORK, write
from harness.timing import Later, wait
from harness.verdict import judge, need

SIZES = {"short": 300, "long": 4000}


def hold_payments():
    def answer(delivery):
        if delivery.key in SIZES:
            release.wait()
            delivery.answer = b"a" * SIZES[delivery.key]
        return 200

    release, policy = threading.Event(), write("policy.yaml", ALLOW_ALL)
    carrier = Carrier(Application(answer), policy)
    for key in SIZES:
        Later(carrier.payer.post, carrier.payee, key, timeout=50)
    wait("the payments' arrival", lambda: all(map(carrier.application.has, SIZES)))
    policy.write_text(avoiding(NORTH))
    return carrier, release


def networks_of(carrier, key):
    answer = carrier.payer.ask("GET", f"/v1/messages/{key}?wait=30").body.get("answer") or {}
    need(answer.get("body") == "a" * SIZES[key], f"the {key} answer is {answer}")
    return answer["networks"]


def test_answers_obey_a_restarted_payer() -> None:
    """It is killed, and starts with a policy that forbids north. Control: it reloads that."""
    carrier, release = hold_payments()
    if CONTROL:
        carrier.payer.reload()
    else:
        carrier.payer.kill()
        carrier.payer.start()
    carrier.payer.warm(carrier.payee)
    time.sleep(3)
    sizes = []
    carrier.homeward = lambda packet: not sizes.append(len(packet.datagram))
    release.set()
    named = [networks_of(carrier, key) for key in SIZES]
    time.sleep(1)
    judge(any(it > SIZES["short"] for it in sizes), f"packets of {sizes} bytes crossed north; the answers name {named}")


def test_answers_obey_a_restarted_payer_that_has_not_called() -> None:
    """The same, but its new log has no open keys to settle. Control: it reloads."""
    carrier, release = hold_payments()
    if CONTROL:
        carrier.payer.reload()
    else:
        carrier.payer.kill()
        command = carrier.payer.command
        command[command.index("--state") + 1] = str(WORK / "empty")
        command.append("--new-log")
        carrier.payer.start()
    time.sleep(2)
    sizes = []
    carrier.homeward = lambda packet: packet.kind in (HELLO, WELCOME) or not sizes.append(len(packet.datagram))
    release.set()
    time.sleep(4)
    judge(any(it > SIZES["short"] for it in sizes), f"besides handshakes, packets of {sizes} bytes crossed north")


def test_short_answer_names_the_networks_that_it_came_by() -> None:
    """North drops all packets. Control: the long answer."""
    carrier, release = hold_payments()
    carrier.outward = carrier.homeward = lambda packet: False
    time.sleep(3)
    release.set()
    named = networks_of(carrier, "long" if CONTROL else "short")
    judge(NORTH in named or SOUTH not in named, f"it is said to have come by {named}")
