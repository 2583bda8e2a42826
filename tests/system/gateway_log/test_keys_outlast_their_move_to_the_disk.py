"""Two gateways pay and book until both have moved their older keys' index to the disk, which takes 2 million payments.

Old keys are repeated while they run, and after both have been killed. A further gateway of the payer repeats them too,
which only the receiver's log can answer.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pytest

from harness.bank import Bank
from harness.gateways import Gateway, start_network
from harness.payer import numbered
from harness.setting import WORK
from harness.verdict import judge_faults, need, say

AT_ONCE, BATCH, MOST = 8, 500, 4_000_000


@pytest.mark.full_only
def test_keys_outlast_their_move_to_the_disk() -> None:
    start_network()
    bank, states = Bank(), [WORK / "paying", WORK / "booking"]
    alice, bob = Gateway("alice", state=states[0]), Gateway("bob", bank.port, state=states[1], batches=True)

    def pay(keys: list[str], payer: Gateway = alice) -> Counter[str | None]:
        return Counter(payer.post_batch(bob, dict.fromkeys(keys, 60)).values())

    paid, old = 0, list[str]()
    with ThreadPoolExecutor(AT_ONCE) as pool:
        while not all(any(it.glob("*.index")) for it in states):
            need(paid < MOST, "no index was written")
            batches = [numbered(BATCH, uuid4().hex) for _ in range(AT_ONCE)]
            outcomes = sum(pool.map(pay, batches), Counter())
            need(set(outcomes) == {"acknowledged"}, f"the load ended {outcomes}")
            paid, old = paid + outcomes.total(), old + batches[0][:8]
    say(f"{paid} were paid")

    def repeat(when: str, payer: Gateway = alice) -> str | bool:
        told = Counter(payer.outcome(it) for it in old) if payer is alice else Counter()
        told += sum((pay(old[at : at + BATCH], payer) for at in range(0, len(old), BATCH)), Counter())
        return set(told) != {"acknowledged"} and f"{when}, repeats ended {dict(told)}"

    faults = [repeat("while they ran")]
    for gateway in alice, bob:
        gateway.kill()
        gateway.start()
    faults += [repeat("after the restart"), repeat("at a further gateway", Gateway("alice"))]
    other = alice.post(bob, old[0], b"pay 900")
    with bank.file.open() as books:
        booked = sum(1 for _ in books)
    faults += [
        other.status != 422 and f"another body got {other}",
        booked != paid and f"{booked} of {paid} were booked",
    ]
    judge_faults(faults, f"{len(old)} of {paid} keys were repeated three times, and none was booked again")
