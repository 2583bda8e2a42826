"""Hosts that are revoked while their sessions are open and busy."""

import itertools
import random
import time
from pathlib import Path

from audit.clients import gateway, grants
from audit.clients.base import Bench, next_line
from audit.record import Trial

_WATCH_S = 9


def revoke_hosts(bench: Bench, rng: random.Random) -> None:
    for number in itertools.count():
        if bench.stop.wait(rng.uniform(5, 25)):
            return
        network, peer = rng.choice(bench.topology.pairs_abroad())[:: rng.choice([1, -1])]
        folder = bench.folder / f"revoked-{number}"
        grants.make_folder(bench, network, folder)
        _try(bench, network, folder, peer)


def _try(bench: Bench, network: str, folder: Path, peer: str) -> None:
    booked: set[str] = set()
    with gateway.application(lambda booking: booked.add(booking.key)) as url:
        arguments = ["gateway", "--listen", "127.0.0.1:0", "--deliver-to", url]
        with (
            bench.visit(network, *arguments, *bench.policy(network), "--net", str(folder)) as host,
            bench.visit(peer, *arguments, *bench.policy(peer)) as other,
        ):
            addresses = [next_line(other), next_line(host)]
            ports = [next_line(other), next_line(host)]

            def passes(outward: bool, timeout: str) -> bool:
                key = str(time.time())
                query = [("to", addresses[not outward]), ("timeout", timeout)]
                gateway.post(ports[outward], b"pay", {"Idempotency-Key": key}, query)
                return key in booked

            if not (passes(True, "5") and passes(False, "5")):
                return
            # This fails if none of the member's replicas runs just now, and then nobody is told.
            if bench.call(bench.lab.members[network], "pki", "host", "revoke", f"{folder}.pub"):
                return
            revoked = time.time()
            for outward in itertools.cycle([True, False]):
                if bench.stop.wait(0.1) or (start := time.time()) > revoked + _WATCH_S:
                    return
                passed = passes(outward, "0.5")
                trial = Trial(network, peer, outward, revoked, start, time.time(), passed)
                bench.recorder.add(trial)
