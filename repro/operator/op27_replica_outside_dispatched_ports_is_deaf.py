"""OP-27: a topology whose `dispatched_ports` leave out the replicas is accepted, and cuts the member off.

Breaks O1 and O6: the start is not refused, /health says ok, and doctor blames the neighbour.
Trigger: the bank has SCION's usual range, 31000-32767, and a replica on port 30042.
Control: the range is 30000-32767.
Cause: `Topology::check` does not compare the two, and routers send the replica's packets to port 30041.
"""

import json

from harness import CONTROL, Network, main, say, verdict, within


def script():
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    net.enrol()
    file = bank.dir / "topology.json"
    ports = "30000-32767" if CONTROL else "31000-32767"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"dispatched_ports": ports}))
    if any(it.export(check=False).returncode for it in bank.nodes):
        verdict([], "the topology is refused")
    net.start(healthy=False)
    has_path = within(20, lambda: bank.paths(house))
    health, doctor = bank.replicas[0].health(), bank.doctor()[1]
    say(doctor)
    is_named = "dispatched_ports" in f"{health} {doctor} {bank.replicas[0].log()}"
    verdict(
        not (has_path or is_named)
        and f"the bank has no path; /health says {health!r}, and doctor {doctor.splitlines()[0]!r}",
        "the bank has a path, or the cause is named",
    )


main(script)
