"""A slow disk refuses nothing that has the time, and a hung one holds nobody up.

Every sync of a gateway takes 1 s, and later 20 s: first at the sender, and then at the first of two instances. A hung
disk must raise an alarm, hold no client past its wait, and leave later payments to the second instance. Afterwards
every outcome must settle, truly. Control: no sync is slow.
"""

import time

from harness.applications import Application, judge_outcome
from harness.disks import slow_down
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge

TIMEOUT, LATENESS, SLACK = 3, 2, 1


def test_slow_or_hung_disk_holds_nobody_up() -> None:
    start_network()
    application, faults, keys = Application(), [], []
    alice, instances = Gateway("alice"), [Gateway("bob", application) for _ in range(2)]
    alice.warm(instances)

    def post(timeout):
        keys.append(f"payment-{len(keys)}")
        return alice.post(instances, keys[-1], timeout=timeout)

    for name, gateway, later in ("sender", alice, 507), ("receiver", instances[0], 200):
        tracer = slow_down(gateway.process.pid, "fsync,fdatasync", 0 if CONTROL else 1)
        if (reply := post(20)).status != 200:
            faults.append(f"on the {name}'s slow disk: {reply}")
        tracer.terminate(), tracer.wait()
        tracer = slow_down(gateway.process.pid, "fsync,fdatasync", 0 if CONTROL else 20)
        replies = post(TIMEOUT), post(TIMEOUT)
        if max(it.took for it in replies) > TIMEOUT + LATENESS + SLACK or replies[1].status != (
            200 if CONTROL else later
        ):
            faults.append(f"on the {name}'s hung disk: {replies[0]}, and then {replies[1]}")
        if not CONTROL and gateway.health()[0] == 200:
            faults.append(f"the {name} raises no alarm")
        tracer.terminate(), tracer.wait()
        time.sleep(1)
    verdicts = (judge_outcome(alice.void(key, wait=20), application, key) for key in keys)
    faults += [words for is_fault, words in verdicts if is_fault]
    judge(bool(faults), "; ".join(faults) or "slow disks refused nothing, and hung ones held nobody up")
