"""Draws a run's faults, and writes the scenario for its background load."""

import json
import random
from collections.abc import Callable
from dataclasses import dataclass, field

from audit.record import Fault
from audit.topology import REPLICAS, Topology

SEGMENT_LIFETIME_S = 400
_CALM_END_S = 12

Options = dict[str, float | str | bool]
_DAMAGE: list[Options] = [
    {"loss": 1.0, "hostile": True},
    {"loss": 0.5, "hostile": True},
    {"loss": 0.3},
    {"corrupt": 0.5, "hostile": True},
    {"duplicate": 0.5, "reorder": 0.3},
    {"delay_ms": 2000, "hostile": True},
    {"mtu": 700, "hostile": True},
    {"bad_hop": 0.5, "hostile": True},
]


@dataclass
class Event:
    """A fault to come, in the lab's words."""

    do: str
    for_s: float = 0
    link: str | None = None
    nodes: list[str] = field(default_factory=list)
    options: Options = field(default_factory=dict)
    by_signal: bool = False
    at_s: float = 0

    @property
    def needs_hosts(self) -> bool:
        return self.do in ("flood", "stampede") or any("/host-" in node for node in self.nodes)

    def as_yaml(self) -> dict[str, object]:
        keys = {"do": self.do, "for_s": self.for_s, "link": self.link, "nodes": self.nodes}
        return {key: value for key, value in keys.items() if value} | dict(self.options)

    def as_fault(self, start: float, certain: float, end: float) -> Fault:
        ends = [self.link] if self.link else []
        return Fault(self.do, start, certain, end, ends, self.nodes, self.options)


def draw(rng: random.Random, topology: Topology, duration_s: float) -> list[Event]:
    """Independent lanes of faults, so that those of links, replicas and hosts overlap.

    The two replica lanes hit different networks, which keeps lost disks a minority.
    """
    networks = rng.sample(topology.networks, len(topology.networks))
    domains = rng.sample([1, 2, 3] * 2, 6)
    lanes: list[tuple[Callable[[], Event], float]] = [
        (lambda: _link_or_router(rng, topology), 6),
        (lambda: _replicas(rng, _favour_cores(networks[::2], topology)), 8),
        (lambda: _replicas(rng, _favour_cores(networks[1::2], topology)), 8),
        (lambda: _host(rng, networks), 30),
        (lambda: _flood_or_stampede(rng, topology), 40),
        (lambda: _rollover(rng, domains.pop()), max(120, duration_s / 6)),
    ]
    events = []
    for make, gap_s in lanes:
        at_s = gap_s * rng.uniform(1, 1.5)
        while (event := make()).for_s + at_s < duration_s - _CALM_END_S:
            event.at_s = round(at_s, 2)
            events.append(event)
            at_s += event.for_s + gap_s * rng.uniform(1, 1.5)
    return sorted(events, key=lambda event: event.at_s)


def scenario(topology: Topology, seed: int, duration_s: float, events: list[Event]) -> str:
    """The scenario file, as JSON, which is also YAML."""
    load = "{messages_per_s: 120, peers_per_endpoint: 3, skew: 0.3, same_domain: 0.3, "
    load += "sizes: {256: 0.85, 2425: 0.14, 40000: 0.01}}"
    policies = [{"networks": [name], "acl": topology.acl(name)} for name in topology.denied]
    return (
        f"topology: network.topo\nseed: {seed}\nduration_s: {duration_s}\n"
        f"segment_lifetime_s: {SEGMENT_LIFETIME_S}\nload: {load}\n"
        f"policies: {json.dumps(policies)}\n"
        f"events: {json.dumps([{'at_s': e.at_s} | e.as_yaml() for e in events])}\n"
    )


def _favour_cores(networks: list[str], topology: Topology) -> list[str]:
    return networks + [network for network in networks if network in topology.cores]


def _link_or_router(rng: random.Random, topology: Topology) -> Event:
    for_s = rng.choice([1, 4, 9, 12])
    link = rng.choice([k for k in topology.links for _ in range(3 if k.kind == "CORE" else 1)])
    end, router = rng.choice([(link.a, link.a_router), (link.b, link.b_router)])
    one_way: Options = {"one_way": rng.random() < 0.4}
    do = rng.choice(["cut", "cut", "cut", "degrade", "degrade", "degrade", "kill", "pause"])
    if do == "cut":
        return Event(do, for_s, end, options=one_way)
    if do == "degrade":
        return Event(do, for_s, end, options=one_way | rng.choice(_DAMAGE))
    return Event(do, for_s, nodes=[router], by_signal=rng.random() < 0.5)


def _replicas(rng: random.Random, networks: list[str]) -> Event:
    network, for_s = rng.choice(networks), rng.choice([1, 3, 8, 12])
    replicas = rng.sample([f"{network}/control-{n + 1}" for n in range(REPLICAS)], REPLICAS)
    one, several = replicas[:1], replicas[: rng.randint(2, REPLICAS)]
    return rng.choice(
        [
            Event("kill", for_s, nodes=one, by_signal=True),
            Event("kill", for_s, nodes=one, options={"disk": "old"}),
            Event("kill", for_s, nodes=one, options={"disk": "empty"}),
            Event("kill", for_s, nodes=several, by_signal=rng.random() < 0.5),
            Event("pause", for_s, nodes=one, by_signal=rng.random() < 0.5),
            Event("pause", for_s, nodes=several, by_signal=True),
            Event("isolate", 12, nodes=one),
            Event("skew_clock", 12, nodes=one, options={"offset_s": rng.choice([-900, 30, 900])}),
            Event("lie", for_s, nodes=rng.choice([one, several])),
        ]
    )


def _host(rng: random.Random, networks: list[str]) -> Event:
    do = rng.choice(["kill", "pause"])
    return Event(do, rng.choice([1, 3, 7]), nodes=[f"{rng.choice(networks)}/host-1"])


def _flood_or_stampede(rng: random.Random, topology: Topology) -> Event:
    kind = rng.choice(["forged", "tampered", "expired", None])
    if kind is None:
        return Event("stampede", options={"endpoints": 2 * len(topology.networks)})
    source = rng.choice(topology.networks)
    return Event("flood", 5, options={"from": source, "segments_per_s": 1000, "kind": kind})


def _rollover(rng: random.Random, isd: int) -> Event:
    return Event("rollover", options={"isd": isd, "grace_s": 0, "new_keys": rng.random() < 0.6})
