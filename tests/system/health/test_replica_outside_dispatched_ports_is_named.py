"""A topology whose `dispatched_ports` leave out the replicas works, is refused, or is named as the cause (O1, O6).

The bank has SCION's usual range, 31000-32767, and a replica on port 30042. Control: the range is 30000-32767.
"""

import json

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, say


def test_replica_outside_dispatched_ports_is_named() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    net.enrol()
    file = bank.dir / "topology.json"
    ports = "30000-32767" if CONTROL else "31000-32767"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"dispatched_ports": ports}))
    if any(it.export(check=False).returncode for it in bank.nodes):
        judge_faults([], "the topology is refused")
    net.start(healthy=False)
    has_path = within(20, lambda: bank.paths(house))
    health, doctor = bank.replicas[0].health(), bank.doctor()[1]
    say(doctor)
    is_named = "dispatched_ports" in f"{health} {doctor} {bank.replicas[0].log()}"
    judge_faults(
        not (has_path or is_named)
        and f"the bank has no path; /health says {health!r}, and doctor {doctor.splitlines()[0]!r}",
        "the bank has a path, or the cause is named",
    )
