"""A receiver's goodbyes cross no network that a quiet sender has forbidden since its last payment.

Alice pays through core1, and then forbids it. Bob stops 2 s later, and says goodbye with his verdicts and replies.
Control: Alice pays once more before that.
"""

import socket
import time
from threading import Thread

from harness.applications import Application
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need


def watch(address):
    """Returns a list that gets the time of each datagram to `address` with a packet between the gateways."""

    def read():
        while True:
            # A SCION header has the two hosts side by side, and only the gateways have this address.
            if socket.inet_aton("127.0.0.1") * 2 in tap.recv(1 << 16):
                seen.append(time.monotonic())

    seen, tap = [], socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    tap.bind((address, 0))
    Thread(target=read, daemon=True).start()
    return seen


def forbid(core):
    (policy := WORK / "alice.yaml").write_text(f"acl: ['- {MEMBERS[core]}', '+']")
    return policy


def test_goodbyes_obey_a_new_policy() -> None:
    start_network()
    ends = [watch(f"127.1.2.{end}") for end in (1, 2)]
    alice, bob = Gateway("alice", policy=forbid("core2")), Gateway("bob", Application())
    alice.warm(bob)
    need(wait_for(lambda: all(ends), 5), "the payment was not seen on Alice's link to core1")
    forbid("core1")
    alice.reload()
    time.sleep(2)
    if CONTROL:
        alice.warm(bob)
    stopped_at = time.monotonic()
    bob.stop()
    strays = sum(at > stopped_at for seen in ends for at in seen)
    judge(strays > 0, f"{strays} packets of Alice's session crossed the network that she forbids")
