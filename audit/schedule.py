"""Draws a run's faults, and writes the scenario for its background load."""

import json
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace

from audit.record import Fault
from audit.topology import REPLICAS, Topology, domain_of, network_of

SEGMENT_LIFETIME_S = 400
EPILOGUE = f"""topology: network.topo
duration_s: 5
segment_lifetime_s: {SEGMENT_LIFETIME_S}
load: {{messages_per_s: 0, peers_per_endpoint: 0}}
"""
"""A scenario with no load and no faults, as long as a revocation may be dated after its effect."""
_CALM_END_S = 12
_NEAR_S = 3
_SURGE_S = 4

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
    {"delay_ms": 8000, "hostile": True},
    {"datagram_mtu": 1300},
    {"bandwidth_mbit": 2, "hostile": True},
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
        hits_hosts = any("/host-" in node for node in self.nodes)
        return hits_hosts or self.do in ("flood", "stampede", "surge")

    @property
    def needs_folders(self) -> bool:
        """No event of the lab does this: the audit works on a member's files."""
        return self.do in ("drain", "ban", "revoke") or self.options.get("disk") == "damaged"

    def is_near(self, other: "Event") -> bool:
        gap_s = max(self.at_s - other.at_s - other.for_s, other.at_s - self.at_s - self.for_s)
        return gap_s < _NEAR_S

    def as_yaml(self) -> dict[str, object]:
        keys = {"do": self.do, "for_s": self.for_s, "link": self.link, "nodes": self.nodes}
        return {key: value for key, value in keys.items() if value} | dict(self.options)

    def as_fault(self, start: float, certain: float, end: float) -> Fault:
        ends = [self.link] if self.link else []
        return Fault(self.do, start, certain, end, ends, self.nodes, self.options)


def draw(rng: random.Random, topology: Topology, duration_s: float) -> list[Event]:
    """Independent lanes of faults, so that those of links, replicas and hosts overlap.

    The two replica lanes hit different networks, which keeps lost disks a minority. The replicas
    of one core and one other member are never killed, so that their memory can be watched.
    """
    networks = rng.sample(topology.networks, len(topology.networks))
    domains = rng.sample([1, 2, 3] * 2, 6)
    watched = [next(n for n in networks if n in kind) for kind in (topology.cores, topology.leaves)]
    spared = {replica for network in watched for replica in _replicas_of(network)}
    lanes: list[tuple[Callable[[], list[Event]], float]] = [
        (lambda: _links_or_routers(rng, topology), 6),
        (lambda: [_replicas(rng, _favour_cores(networks[::2], topology))], 8),
        (lambda: [_replicas(rng, _favour_cores(networks[1::2], topology))], 8),
        (lambda: [_host(rng, networks)], 30),
        (lambda: [_flood_or_stampede(rng, topology)], 40),
        (lambda: [_restart_of_all(rng, topology)], min(150, duration_s / 3)),
        (lambda: [_rollover(rng, domains.pop())], max(60, duration_s / 6)),
        (lambda: [_ban(rng, topology)], 100),
        (lambda: [_revocation(rng, topology)], min(100, duration_s / 4)),
    ]
    events = []
    for make, gap_s in lanes:
        at_s = gap_s * rng.uniform(1, 1.5)
        while (group := make())[0].for_s + at_s < duration_s - _CALM_END_S:
            events += [replace(event, at_s=round(at_s, 2)) for event in group]
            at_s += group[0].for_s + gap_s * rng.uniform(1, 1.5)
    for event in events:
        event.nodes = [node for node in event.nodes if event.do != "kill" or node not in spared]
    events = [event for event in events if event.nodes or event.do != "kill"]
    events = [event for event in events if event.do != "revoke" or _key_to_spare(event, events)]
    return sorted(_without_clashes(events), key=lambda event: event.at_s)


def surge(at_s: float, factor: float) -> Event:
    """The lab's hosts offer so many times their usual load."""
    return Event("surge", _SURGE_S, options={"factor": factor}, at_s=at_s)


def flows(rng: random.Random, topology: Topology, heavy: int) -> list[Options]:
    """Between domains: payments at `heavy` a second, some with 2 MB messages on their session."""
    pairs = rng.sample(topology.pairs_abroad(), 3)
    first, second, third = ({"from": a, "to": b} for a, b in pairs)
    kinds: list[tuple[dict[str, str], Options]] = [
        (first, {"messages_per_s": heavy, "bytes": 2425}),
        (second, {"messages_per_s": 10, "bytes": 256}),
        (second, {"messages_per_s": 0.2, "bytes": 2_000_000}),
        (third, {"messages_per_s": 10, "protected": True}),
    ]
    return [{**pair, **kind} for pair, kind in kinds]


def scenario(
    topology: Topology, seed: int, duration_s: float, events: list[Event], flows: list[Options]
) -> str:
    """The scenario file, as JSON, which is also YAML."""
    steps = [
        {"at_s": at_s, "factor": factor}
        for e in events
        if e.do == "surge"
        for at_s, factor in ((e.at_s, e.options["factor"]), (e.at_s + e.for_s, 1))
    ]
    load = "{messages_per_s: 120, peers_per_endpoint: 3, skew: 0.3, same_domain: 0.3, "
    load += f"flows: {json.dumps(flows)}, "
    load += f"sizes: {{256: 0.85, 2425: 0.14, 40000: 0.01}}, steps: {json.dumps(steps)}}}"
    policies = [{"networks": [name], "acl": topology.acl(name)} for name in topology.denied]
    played = [{"at_s": e.at_s} | e.as_yaml() for e in events if e.do != "surge"]
    return (
        f"topology: network.topo\nseed: {seed}\nduration_s: {duration_s}\n"
        f"segment_lifetime_s: {SEGMENT_LIFETIME_S}\nload: {load}\n"
        f"policies: {json.dumps(policies)}\nevents: {json.dumps(played)}\n"
    )


def _without_clashes(events: list[Event]) -> Iterator[Event]:
    """The lab plays faults that share a node. Those that a member does need its nodes up."""
    for event in events:
        near = [other for other in events if other is not event and other.is_near(event)]
        hit = {node for other in near for node in other.nodes}
        member = network_of(event.link or str(event.options.get("from")))
        if event.options.get("disk") == "damaged" and not hit.isdisjoint(event.nodes):
            yield replace(event, by_signal=False, options={"disk": "empty"})
        elif event.do not in ("drain", "flood", "ban", "revoke"):
            yield replace(event, by_signal=event.by_signal and hit.isdisjoint(event.nodes))
        elif {member, event.options.get("member") if event.do == "revoke" else None}.isdisjoint(
            map(network_of, hit)
        ):
            yield event


def _key_to_spare(revocation: Event, events: list[Event]) -> bool:
    """A member of the lab has two next keys. Nor may its key be changing just then."""
    member = str(revocation.options["member"])
    changes = [
        event
        for event in events
        if str(event.options.get("isd")) == domain_of(member)
        or (event.options.get("member") == member and event is not revocation)
    ]
    used = sum(event.do == "revoke" or bool(event.options.get("new_keys")) for event in changes)
    return used < 2 and all(abs(event.at_s - revocation.at_s) > 30 for event in changes)


def _replicas_of(network: str) -> list[str]:
    return [f"{network}/control-{n + 1}" for n in range(REPLICAS)]


def _favour_cores(networks: list[str], topology: Topology) -> list[str]:
    return networks + [network for network in networks if network in topology.cores]


def _links_or_routers(rng: random.Random, topology: Topology) -> list[Event]:
    """One link or router; or several at once, as when a machine fails."""
    for_s = rng.choice([1, 4, 9, 12])
    links = [k for k in topology.links for _ in range(3 if k.kind == "CORE" else 1)]
    count = rng.choice([1, 1, 1, 2, 3])
    ends = dict(
        rng.choice([(k.a, k.a_router), (k.b, k.b_router)]) for k in rng.sample(links, count)
    )
    do = rng.choice(["link"] * 6 + ["kill", "pause", "drain"])
    if do == "link":
        return [_harm(rng, end, for_s) for end in ends]
    if do == "drain":
        return [Event(do, 12, next(iter(ends)))]
    return [Event(do, for_s, nodes=sorted(set(ends.values())), by_signal=rng.random() < 0.5)]


def _harm(rng: random.Random, end: str, for_s: float) -> Event:
    one_way: Options = {"one_way": rng.random() < 0.4}
    if rng.random() < 0.5:
        return Event("cut", for_s, end, options=one_way)
    return Event("degrade", for_s, end, options=one_way | rng.choice(_DAMAGE))


def _restart_of_all(rng: random.Random, topology: Topology) -> Event:
    """Every replica of one domain, or of the whole network."""
    domain = rng.choice(["1", "2", "3", "", "", ""])
    networks = [network for network in topology.networks if network.startswith(domain)]
    replicas = [replica for network in networks for replica in _replicas_of(network)]
    return Event("kill", rng.choice([1, 3, 8]), nodes=replicas)


def _replicas(rng: random.Random, networks: list[str]) -> Event:
    network, for_s = rng.choice(networks), rng.choice([1, 3, 8, 12])
    replicas = rng.sample(_replicas_of(network), REPLICAS)
    one, several = replicas[:1], replicas[: rng.randint(2, REPLICAS)]
    return rng.choice(
        [
            Event("kill", for_s, nodes=one, by_signal=True),
            Event("kill", for_s, nodes=one, options={"disk": "old"}),
            Event("kill", for_s, nodes=one, options={"disk": "empty"}),
            Event("kill", for_s, nodes=one, options={"disk": "damaged"}, by_signal=True),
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
    return Event(do, rng.choice([1, 3, 7, 10]), nodes=[f"{rng.choice(networks)}/host-1"])


def _flood_or_stampede(rng: random.Random, topology: Topology) -> Event:
    kind = rng.choice(["forged", "tampered", "expired", None])
    if kind is None:
        return Event("stampede", options={"endpoints": 2 * len(topology.networks)})
    source = rng.choice(topology.networks)
    return Event("flood", 5, options={"from": source, "segments_per_s": 1000, "kind": kind})


def _ban(rng: random.Random, topology: Topology) -> Event:
    member = rng.choice(topology.leaves)
    return Event("ban", 12, options={"from": topology.issuer(member), "member": member})


def _revocation(rng: random.Random, topology: Topology) -> Event:
    member = rng.choice(topology.leaves)
    return Event("revoke", options={"from": topology.issuer(member), "member": member})


def _rollover(rng: random.Random, isd: int) -> Event:
    options: Options = {"grace_s": rng.choice([0, 0, 10]), "new_keys": rng.random() < 0.6}
    return Event("rollover", options=options | {"isd": isd})
