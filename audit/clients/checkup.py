"""Once the faults are over: asks every replica, and `tessa doctor`, whether all is well."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from audit.clients.base import Bench
from audit.clients.lookups import Prober
from audit.record import Checkup
from audit.topology import network_of

SETTLE_S = 20
"""With a schedule's calm end, more than the 25 s that replicas may take to find each other."""
TAKES_S = 20


def examine(bench: Bench, prober: Prober, rng: random.Random) -> None:
    topology = bench.topology
    questions = [
        (node.name, shelf)
        for node in bench.lab.nodes.values()
        if node.grpc
        for shelf in [
            *(f"core:{domain}" for domain in "123"),
            *(f"down:{leaf}" for leaf in rng.sample(topology.leaves, 2)),
            *(["up"] if network_of(node.name) in topology.leaves else []),
        ]
    ]

    def ask(question: tuple[str, str]) -> Checkup:
        lookup = prober.look_up(*question, fresh=False)
        full = lookup.outcome == "answered" and lookup.segments
        flaw = "" if full else f"{lookup.outcome}, with {len(lookup.segments)} segments"
        return Checkup(" ".join(question), lookup.end, flaw)

    def doctor(network: str) -> Checkup:
        return Checkup(network, time.time(), bench.call(bench.lab.members[network], "doctor"))

    with ThreadPoolExecutor(4) as pool:
        for result in [*pool.map(ask, questions), *pool.map(doctor, topology.networks)]:
            bench.recorder.add(result)
