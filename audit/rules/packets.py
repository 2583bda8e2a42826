"""Promise 1, and promise 6's policy, held against the headers that links saw."""

from audit.record import Crossing
from audit.rules.case import Case, Findings
from audit.scion.header import Packet
from audit.topology import network_of


def packets_follow_their_header(case: Case) -> Findings:
    """A packet leaves a network only by the interface that an authentic hop field names."""
    findings = Findings()
    for crossing in case.record.all(Crossing):
        flaw = _flaw(case, crossing)
        if not (flaw and _damaged_here(case, crossing)):
            findings.check(flaw, crossing.at, crossing.at, crossing)
    return findings


def _flaw(case: Case, crossing: Crossing) -> str | None:
    try:
        packet = Packet.decode(bytes.fromhex(crossing.header))
    except (ValueError, IndexError):
        return "a malformed header was forwarded"
    if packet is None:
        return None
    network, hop = network_of(crossing.exit), packet.passed
    if crossing.exit != f"{network}#{hop.egress}":
        return "it left by another interface than its header names"
    if not hop.authentic(case.keys[network], hop.accumulator ^ (hop.step if hop.along else 0)):
        return "it passed a hop whose authenticator is wrong"
    if packet.from_endpoint and not crossing.returning:
        entered = network_of(case.topology.far_end[crossing.exit])
        if case.topology.forbids(packet.source, entered) and not _corrupting(case, crossing):
            return f"it entered {entered}, which {packet.source} forbids"
    return None


def _corrupting(case: Case, crossing: Crossing) -> list[set[str]]:
    """The links that damage packets just then. No authenticator covers the source address."""
    faults = case.faults.during(crossing.at - 1, crossing.at)
    return [case.ends_hit(fault) for fault in faults if "corrupt" in fault.options]


def _damaged_here(case: Case, crossing: Crossing) -> bool:
    return any(crossing.exit in ends for ends in _corrupting(case, crossing))
