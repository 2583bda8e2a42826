"""alice and bob are children of house. bob changes something while the first of his three replicas is switched off."""

import time

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import judge

LIFETIME = 20


class Absence:
    def __init__(self, links: int = 1, lifetime: int = 21_600) -> None:
        self.net = net = Network()
        self.house, self.alice, self.bob = net.member("house"), net.member("alice"), net.member("bob", replicas=3)
        self.house.settings = {"segment_lifetime_s": lifetime}
        net.link(self.house, self.alice)
        self.link, *_ = [net.link(self.house, self.bob) for _ in range(links)]
        net.enrol().start()
        self.payer, self.payee = self.alice.host(), self.bob.host()
        self.payer.first_payment(self.payee)
        self.absent = self.bob.replicas[0]
        self.absent.stop()

    def apply(self, *for_replicas: str) -> None:
        self.house.apply()
        self.bob.describe()
        for node in (it for it in self.bob.nodes if it is not self.absent):
            node.export(*() if node.is_router else for_replicas)
            node.reload()
        self.payee.grant()

    def is_offered(self, link: int) -> bool:
        return f" {link}>{link} " in self.alice.paths(self.bob)

    def end(self) -> None:
        self.payer.first_payment(self.payee)
        if CONTROL:
            self.absent.export()
        self.absent.start()

    def health(self) -> list[str]:
        return [it.health()[:60] for it in self.bob.replicas]

    def judge_payments(self, after: float) -> None:
        time.sleep(after)
        is_paid = comes_true(15, lambda: self.payer.pays(self.payee))
        words = f"{after} to {after + 15} s after its return"
        judge(not is_paid, f"no payment passes {words}; /health: {self.health()}", f"bob is paid {words}")
