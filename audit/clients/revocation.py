"""Hosts whose authority ends while their sessions are open and busy."""

import itertools
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from audit.clients import gateway, grants
from audit.clients.base import Bench, next_line
from audit.record import Trial
from audit.schedule import Event
from audit.topology import domain_of

_WATCH_S = {"revoked": 9, "expired": 3, "replaced": 18}
_GRANT_S = 8
_OPENING_S = 8


def revoke_hosts(bench: Bench, rng: random.Random) -> None:
    for number in itertools.count():
        if bench.stop.wait(rng.uniform(5, 25)):
            return
        _revoke(bench, *_pair(bench, rng), bench.folder / f"revoked-{number}")


def outlive_grants(bench: Bench, rng: random.Random) -> None:
    for number in itertools.count():
        if bench.stop.wait(rng.uniform(20, 60)):
            return
        _outlive(bench, *_pair(bench, rng), bench.folder / f"expired-{number}")


def keep_old_key(bench: Bench, rollover: Event, due: float, rng: random.Random) -> None:
    """Runs a host from a copy of a replica's folder, which lacks the member's next keys."""
    if bench.stop.wait(due - _OPENING_S - time.time()):
        return
    while domain_of((pair := _pair(bench, rng))[0]) != str(rollover.options["isd"]):
        pass
    folder = bench.folder / f"replaced-{rng.getrandbits(32)}"
    export = "pki", "export", "replica", "--out", str(folder)
    if error := bench.call(bench.lab.members[pair[0]], *export):
        raise RuntimeError(error)
    _try(bench, *pair, folder, "replaced", lambda: due + float(rollover.options["grace_s"]))


def _pair(bench: Bench, rng: random.Random) -> tuple[str, str]:
    one, other = rng.choice(bench.topology.pairs_abroad())
    return rng.choice([(one, other), (other, one)])


def _revoke(bench: Bench, network: str, peer: str, folder: Path) -> None:
    def revoke() -> float | None:
        # This fails if none of the member's replicas runs just now, and then nobody is told.
        failed = bench.call(bench.lab.members[network], "pki", "host", "revoke", f"{folder}.pub")
        return None if failed else time.time()

    grants.make_folder(bench, network, folder)
    _try(bench, network, peer, folder, "revoked", revoke)


def _outlive(bench: Bench, network: str, peer: str, folder: Path) -> None:
    grants.make_folder(bench, network, folder, f"{_GRANT_S}s")
    ended = time.time() + _GRANT_S
    try:
        _try(bench, network, peer, folder, "expired", lambda: ended)
    except RuntimeError:
        # A stall can outlast the grant, and the gateway is then right not to start.
        if time.time() < ended - 1:
            raise


def _try(
    bench: Bench, network: str, peer: str, folder: Path, cause: str, end: Callable[[], float | None]
) -> None:
    """Opens a session each way, has `end` say when the authority ends, and keeps sending."""
    booked: set[str] = set()
    with gateway.application(lambda booking: booked.add(booking.key)) as url:
        arguments = ["gateway", "--listen", "127.0.0.1:0", "--deliver-to", url]
        state = ["--state", tempfile.mkdtemp(dir=bench.folder), "--new-log"]
        with (
            bench.visit(network, *arguments, *bench.policy(network), "--net", str(folder)) as host,
            bench.visit(peer, *arguments, *state, *bench.policy(peer)) as other,
        ):
            addresses = [next_line(other), next_line(host)]
            ports = [next_line(other), next_line(host)]
            logs = [gateway.log_header(it) for it in ports]

            def passes(outward: bool, timeout: str) -> bool:
                key = str(time.time())
                query = [("to", addresses[not outward]), ("timeout", timeout)]
                gateway.post(
                    ports[outward], b"pay", {"Idempotency-Key": key} | logs[outward], query
                )
                return key in booked

            if not (passes(True, "5") and passes(False, "5")) or (ended := end()) is None:
                return
            for outward in itertools.cycle([True, False]):
                if bench.stop.wait(0.1) or (start := time.time()) > ended + _WATCH_S[cause]:
                    return
                passed = passes(outward, "0.5")
                bench.recorder.add(
                    Trial(network, peer, outward, ended, start, time.time(), passed, cause)
                )
