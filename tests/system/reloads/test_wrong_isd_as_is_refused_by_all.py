"""Routers and replicas alike refuse to reload a topology.json with another isd_as.

Control: the typing mistake makes the file malformed.
"""

import time

from harness.machines import start_house_and_bank
from harness.setting import CONTROL
from harness.verdict import judge_faults, say


def test_wrong_isd_as_is_refused_by_all() -> None:
    house, bank = start_house_and_bank()
    payer, payee = bank.host(), house.host()
    payer.first_payment(payee)
    for node in bank.nodes:
        path = node.dir / "topology.json"
        path.write_text(path.read_text().replace(bank.ia, bank.ia + ("x" if CONTROL else "0")))
        node.reload()
    time.sleep(4)
    outcomes, health = payer.burst(payee), {it.name: it.health() for it in bank.nodes}
    say(health)
    judge_faults(
        (outcomes["acknowledged"] < 10 or "ok" in health.values())
        and f"the replica kept {bank.replicas[0].status()['isd_as']}, the router now runs as "
        f"{bank.routers[0].status()['isd_as']}, and payments end {dict(outcomes)}",
        "both kept the old configuration, with an alarm, and payments pass",
    )
