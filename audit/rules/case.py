"""What the rules judge, and the questions that they all ask of it."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Generic, Protocol, TypeVar

from audit.parallel import spread
from audit.record import (
    Fault,
    Listing,
    Lookup,
    Message,
    OfferedPath,
    Record,
    Revoked,
    Segment,
    Stall,
    Withdrawn,
)
from audit.scion.segment import PathSegment
from audit.topology import Topology, network_of

RECOVERY_S = 10
"""How long after a fault a link may still be out: a restart, BFD, damping, probes."""
BAN_S = 5
"""How long a ban, or its end, may take to reach everybody."""
REPLICA_START_S = 2
"""How long after its restart a replica counts as running."""


@dataclass
class Break:
    start: float
    end: float
    text: str


@dataclass
class Findings:
    """How many cases a rule looked at, and which of them broke it."""

    checked: int = 0
    breaks: list[Break] = field(default_factory=list)

    def check(self, flaw: str | None, start: float, end: float, subject: object) -> None:
        self.checked += 1
        if flaw:
            self.breaks.append(Break(start, end, f"{flaw}: {str(subject)[:400]}"))


class _Span(Protocol):
    start: float
    end: float


S = TypeVar("S", bound=_Span)


class Spans(Generic[S]):
    """Finds the spans that overlap a time, remembering those near each second."""

    def __init__(self, spans: Iterable[S]) -> None:
        self._spans = list(spans)
        self._near: dict[tuple[int, int], list[S]] = {}

    def during(self, start: float, end: float) -> list[S]:
        low, high = int(start), int(end) + 1
        if (low, high) not in self._near:
            self._near[low, high] = [s for s in self._spans if s.start <= high and s.end >= low]
        return [s for s in self._near[low, high] if s.start <= end and s.end >= start]


@dataclass
class Case:
    topology: Topology
    record: Record
    keys: dict[str, bytes]
    """Each network's forwarding key."""
    with_a_way: list[tuple[Message, float]] | None = None
    with_paths: list[tuple[Message, float]] | None = None
    """Several rules on failover need these two, and they take long to find."""
    _reachable: dict[tuple[str, frozenset[str]], set[str]] = field(default_factory=dict)
    _findable: dict[tuple[str, frozenset[str]], set[str]] = field(default_factory=dict)

    @cached_property
    def faults(self) -> Spans[Fault]:
        return Spans(self.record.all(Fault))

    @cached_property
    def stalls(self) -> Spans[Stall]:
        return Spans(self.record.all(Stall))

    @cached_property
    def revocations(self) -> dict[str, list[Revoked]]:
        """By link end."""
        revocations = defaultdict(list)
        for revoked in self.record.all(Revoked):
            revocations[revoked.link_end].append(revoked)
        return dict(revocations)

    @cached_property
    def withdrawals(self) -> dict[tuple[str, ...], list[float]]:
        """Their times, by the segment's exits."""
        times = defaultdict(list)
        for withdrawn in self.record.all(Withdrawn):
            times[tuple(withdrawn.exits)].append(withdrawn.at)
        return dict(times)

    @cached_property
    def changes_of_keys(self) -> list[Fault]:
        return [fault for fault in self.record.all(Fault) if fault.do in ("rollover", "revoke")]

    @property
    def is_large(self) -> bool:
        return len(self.record.all(Message)) > 10_000

    @cached_property
    def segments(self) -> dict[str, PathSegment | None]:
        """By name; None for bytes that are no segment."""
        segments = self.record.all(Segment)
        decoded = spread(_decode, segments, self.is_large)
        return {segment.name: it for segment, it in zip(segments, decoded, strict=True)}

    @cached_property
    def honest_lookups(self) -> list[Lookup]:
        """Those at replicas that had not been told to lie."""
        return [
            lookup
            for lookup in self.record.all(Lookup)
            if all(f.do != "lie" for f in self.hit(lookup.replica, lookup.start - 1, lookup.end))
        ]

    @cached_property
    def listed(self) -> dict[tuple[str, str], list[list[OfferedPath]]]:
        """What each run of `tessa paths` printed, by source and destination."""
        listed = defaultdict(list)
        for listing in self.record.all(Listing):
            listed[listing.source, listing.destination].append(listing.paths)
        return listed

    def hit(self, node: str, start: float, end: float) -> list[Fault]:
        return [fault for fault in self.faults.during(start, end) if node in fault.nodes]

    def ends_hit(self, fault: Fault) -> set[str]:
        """Both ends of each link that the fault harms."""
        ends = set(fault.ends)
        if fault.do in ("ban", "revoke"):
            ends = {e for e in self.topology.far_end if network_of(e) == fault.options["member"]}
        for node in fault.nodes:
            ends.update(self.topology.router_ends.get(node, []))
        return ends | {self.topology.far_end[end] for end in ends}

    def bans(self, networks: Iterable[str], start: float, end: float) -> list[Fault]:
        members = set(networks)
        return [f for f in self.faults.during(start, end) if f.options.get("member") in members]

    def failed_ends(self, start: float, end: float) -> frozenset[str]:
        return frozenset().union(*map(self.ends_hit, self.faults.during(start - RECOVERY_S, end)))

    def connected(self, source: str, destination: str, start: float, end: float) -> bool:
        """Whether a permitted path was untouched by every fault of that time."""
        key = (source, self.failed_ends(start, end))
        if key not in self._reachable:
            self._reachable[key] = self.topology.reachable(*key)
        return destination in self._reachable[key]

    def findable(self, source: str, destination: str, start: float, end: float) -> bool:
        """The same for a new host, which gets no segment of a network cut off from its cores."""
        topology, failed = self.topology, self.failed_ends(start, end)
        if (key := (source, failed)) not in self._findable:
            orphans = {leaf for leaf in topology.leaves if not topology.cores_from(leaf, failed)}
            failed |= {it for it in topology.far_end if network_of(it) in orphans}
            self._findable[key] = topology.reachable(source, failed)
        return destination in self._findable[key]

    def without_majority(self, start: float, end: float) -> set[str]:
        """Networks with faults on more than one replica."""
        replicas = defaultdict(set)
        for fault in self.faults.during(start, end):
            for node in fault.nodes:
                if "/control-" in node:
                    replicas[network_of(node)].add(node)
        return {network for network, nodes in replicas.items() if len(nodes) > 1}


def grace_end(rollover: Fault) -> float:
    return rollover.certain + float(rollover.options.get("grace_s", 0))


def _decode(segment: Segment) -> PathSegment | None:
    try:
        return PathSegment.decode(bytes.fromhex(segment.data))
    except ValueError:
        return None
