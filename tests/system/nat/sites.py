"""Gateways in front of a NAT and behind it, and their network."""

from collections import Counter
from contextlib import nullcontext
from itertools import count

from harness import timing
from harness.applications import Application, Delivery
from harness.gateways import Gateway
from harness.machines import Member, Network
from harness.nat import Nat
from harness.process import Program
from harness.setting import PORTS

# Too long for an acknowledgement, so the payee sends it as a message of its own.
ANSWER = "x" * 16_384
KEYS = (f"payment-{it}" for it in count())


class Site(Gateway):
    """A gateway that chooses its own address, with its application."""

    def __init__(self, folder: str, nat: Nat | None = None) -> None:
        self.name, self.port, self.place = folder, next(PORTS), nat.inside if nat else nullcontext
        with self.place():
            self.bank = Application(answer)
            url = f"http://127.0.0.1:{self.bank.port}/"
            program = Program("gateway", "--net", folder, "--listen", f"127.0.0.1:{self.port}", "--deliver-to", url)
            self.address, self.process = program.first_line(), program.process

    def settle(self, to: "Site", key: str, limit: float) -> tuple[float, str]:
        """How long the payment took, and what was wrong with it."""
        with self.place():
            reply = self.post(to, key, timeout=20)
        booked = Counter(it.key for it in to.bank.deliveries)[key]
        is_whole = (reply.body.get("answer") or {}).get("body") == ANSWER
        is_right = (reply.outcome, booked, is_whole) == ("acknowledged", 1, True) and reply.took < limit
        return reply.took, "" if is_right else f"{self.name} to {to.name}: {reply}, {booked=}, {is_whole=}"


def answer(delivery: Delivery) -> int:
    delivery.answer = ANSWER.encode()
    return 200


def start_network(strangers: int) -> tuple[Member, list[Site]]:
    """Returns Alice, and gateways at her own folder, Bob's and the strangers'."""
    net = Network()
    cores = [net.member(name, core=True) for name in ("north", "south")]
    alice = net.member("alice", routers=2, replicas=3)
    others = [net.member(name) for name in ("bob", *(f"stranger{it}" for it in range(strangers)))]
    net.link(*cores)
    for router, core in enumerate(cores):
        net.link(core, alice, (0, router))
        for other in others:
            net.link(core, other)
    net.enrol().start()
    for near, far in (alice, others[0]), (others[0], alice), *((alice, it) for it in others[1:]):
        timing.wait("four paths", lambda: near.paths(far).count(far.ia) >= 4, 60)
    return alice, [Site(it.name) for it in (alice, *others)]
