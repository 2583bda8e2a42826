"""A made-up network with its senders' policies, and which members can reach which."""

import itertools
import json
import random
from collections import defaultdict
from collections.abc import Iterator, Set
from dataclasses import asdict, dataclass
from functools import cached_property
from pathlib import Path

REPLICAS = 3
_UP, _CORE, _DOWN = range(3)
_RATES_MBIT = [None, None, 100, 1000]


def network_of(name: str) -> str:
    """The ISD-AS of a node or of a link end."""
    return name.partition("/")[0].partition("#")[0]


def domain_of(name: str) -> str:
    return name.partition("-")[0]


def returns_to_a_domain(networks: list[str]) -> bool:
    domains = [domain for domain, _ in itertools.groupby(map(domain_of, networks))]
    return len(set(domains)) != len(domains)


@dataclass(frozen=True)
class Link:
    """On a `CHILD` link, `a` is the parent's end."""

    a: str
    b: str
    a_router: str
    b_router: str
    kind: str
    latency_ms: float
    bandwidth_mbit: int | None = None


@dataclass
class Topology:
    cores: list[str]
    leaves: list[str]
    links: list[Link]
    denied: dict[str, list[str]]
    """By sending network: the domains and networks that its policy forbids."""

    @property
    def networks(self) -> list[str]:
        return self.cores + self.leaves

    @cached_property
    def far_end(self) -> dict[str, str]:
        return {k.a: k.b for k in self.links} | {k.b: k.a for k in self.links}

    @cached_property
    def router_ends(self) -> dict[str, list[str]]:
        ends = defaultdict(list)
        for link in self.links:
            ends[link.a_router].append(link.a)
            ends[link.b_router].append(link.b)
        return dict(ends)

    def issuer(self, member: str) -> str:
        return next(core for core in self.cores if domain_of(core) == domain_of(member))

    def forbids(self, sender: str, network: str) -> bool:
        denied = self.denied.get(sender, [])
        return network in denied or domain_of(network) in denied

    def acl(self, sender: str) -> list[str]:
        return [f"- {name}" for name in self.denied.get(sender, [])] + ["+"]

    def reachable(self, source: str, failed: Set[str]) -> set[str]:
        """Networks with a permitted path (up, across, down) that uses no failed link end."""
        start: tuple[str, int, tuple[str, ...]] = (source, _UP, (domain_of(source),))
        seen, queue = {start}, [start]
        while queue:
            here, phase, domains = queue.pop()
            for end, next_phase in self._moves(here, phase):
                there = network_of(self.far_end[end])
                if end in failed or self.far_end[end] in failed or self.forbids(source, there):
                    continue
                domain = domain_of(there)
                if domain in domains[:-1]:
                    continue
                state = (there, next_phase, domains if domain in domains else (*domains, domain))
                if state not in seen:
                    seen.add(state)
                    queue.append(state)
        return {network for network, _, _ in seen}

    def pairs_abroad(self) -> list[tuple[str, str]]:
        """Senders with a policy, each with the members of other domains that it can talk with."""
        return [
            (a, b)
            for a in self.denied
            for b in sorted(self.reachable(a, set()))
            if domain_of(a) != domain_of(b) and a in self.reachable(b, set())
        ]

    def cores_from(
        self, source: str, failed: Set[str], through: Set[str] = frozenset()
    ) -> set[str]:
        """Cores that `source` reaches upwards, and then by core links within these domains."""
        seen, queue = {source}, [source]
        while queue:
            for end, phase in self._moves(queue.pop(), _UP):
                there = network_of(self.far_end[end])
                allowed = phase == _UP or (phase == _CORE and domain_of(there) in through)
                if allowed and end not in failed and there not in seen:
                    seen.add(there)
                    queue.append(there)
        return seen.intersection(self.cores)

    def _moves(self, here: str, phase: int) -> Iterator[tuple[str, int]]:
        for end, link in self._ends[here]:
            if link.kind == "CHILD" and end == link.a:
                yield end, _DOWN
            elif link.kind == "CORE" and phase != _DOWN:
                yield end, _CORE
            elif link.kind != "CORE" and phase == _UP:
                yield end, _UP if link.kind == "CHILD" else _DOWN

    @cached_property
    def _ends(self) -> dict[str, list[tuple[str, Link]]]:
        ends = defaultdict(list)
        for link in self.links:
            for end in (link.a, link.b):
                ends[network_of(end)].append((end, link))
        return ends

    def as_topo(self) -> str:
        """The `.topo` file."""
        lines = ["ASes:"]
        for core in self.cores:
            roles = "core: true, voting: true, authoritative: true, issuing: true"
            lines.append(f'  "{core}": {{{roles}}}')
        for leaf in self.leaves:
            lines.append(f'  "{leaf}": {{cert_issuer: "{self.issuer(leaf)}"}}')
        lines.append("links:")
        for k in self.links:
            a, b = k.a.replace("#", f"-{k.a_router[-1]}#"), k.b.replace("#", f"-{k.b_router[-1]}#")
            keys = f"linkAtoB: {k.kind}, latency_ms: {k.latency_ms}"
            keys += f", bandwidth_mbit: {k.bandwidth_mbit}" if k.bandwidth_mbit else ""
            lines.append(f'  - {{a: "{a}", b: "{b}", {keys}}}')
        return "\n".join(lines) + "\n"

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> "Topology":
        fields = json.loads(path.read_text())
        return Topology(**fields | {"links": [Link(**link) for link in fields["links"]]})


def generate(rng: random.Random, rich: bool) -> Topology:
    """Three domains of 8 to 10 members. Everybody has two routers and at least two links.

    A `rich` one has 5 or 6 cores and 10 to 12 members in each, with four parents in place of two.
    """
    topology = Topology([], [], [], {})
    used: dict[str, int] = defaultdict(int)

    def plug(network: str) -> tuple[str, str]:
        used[network] += 1
        return f"{network}#{used[network]}", f"{network}/router-{'AB'[used[network] % 2]}"

    def join(a: str, b: str, kind: str) -> None:
        (a_end, a_router), (b_end, b_router) = plug(a), plug(b)
        latency = rng.uniform(0.3, 5) if domain_of(a) == domain_of(b) else rng.uniform(10, 45)
        rate = rng.choice(_RATES_MBIT)
        topology.links.append(Link(a_end, b_end, a_router, b_router, kind, round(latency, 1), rate))

    domains, ways = [], 4 if rich else 2
    for isd in (1, 2, 3):
        size = rng.randint(10, 12) if rich else rng.randint(8, 10)
        members = [f"{isd}-ff00:{isd}:{n:x}" for n in range(1, size + 1)]
        count = rng.randint(5, 6) if rich else rng.randint(2, 3)
        cores, leaves = members[:count], members[count:]
        for a, b in [*itertools.combinations(cores, 2), (cores[0], cores[1])]:
            join(a, b, "CORE")
        for index, leaf in enumerate(leaves):
            for parent in rng.sample(cores + leaves[: min(index, 2)], ways):
                join(parent, leaf, "CHILD")
        topology.cores += cores
        topology.leaves += leaves
        domains.append(cores)
    for these, those in itertools.combinations(domains, 2):
        for a, b in zip(rng.sample(these, ways), rng.sample(those, ways), strict=True):
            join(a, b, "CORE")
    for _ in range(8):
        a, b = rng.sample(topology.leaves, 2)
        join(a, b, "PEER")
    for sender in rng.sample(topology.leaves, len(topology.leaves) // 2):
        domain = rng.choice([isd for isd in "123" if isd != domain_of(sender)])
        core = rng.choice(topology.cores)
        topology.denied[sender] = rng.choice([[domain], [core], [domain, core]])
    return topology
