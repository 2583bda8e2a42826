"""An answer that an application sends as a message of its own crosses no network that the payer forbids.

Two payers each forbid one of the two cores. Bob is paid by each, and then sends each a message.
Control: Bob forbids that core too.
"""

from harness.applications import Application
from harness.gateways import MEMBERS, Gateway, start_network
from harness.lab import avoiding
from harness.setting import CONTROL, write
from harness.verdict import judge


def test_answer_sent_as_a_message_obeys_the_payer() -> None:
    start_network()
    crossed = []
    for core in "core1", "core2":
        policy = write(f"{core}.yaml", avoiding(MEMBERS[core]))
        alice = Gateway("alice", Application(), policy=policy)
        bob = Gateway("bob", Application(), policy=policy if CONTROL else None)
        alice.warm(bob)
        crossed += [core] * (MEMBERS[core] in bob.pay(alice, "answer").body["networks"])
    judge(crossed, f"an answer crossed {crossed}, which its payer forbids", "each answer avoided that core")
