"""Lookups at single replicas, by SCION's gRPC services."""

import contextlib
import hashlib
import random
import time
from collections.abc import Iterable

import grpc

from audit.clients.base import Bench
from audit.record import Lookup, Segment, Trust
from audit.schedule import Event
from audit.scion.encoding import Fields, encode, isd_as_number
from audit.scion.segment import PathSegment, Signer
from audit.topology import REPLICAS, domain_of, network_of

_SEGMENTS = "/proto.control_plane.v1.SegmentLookupService/Segments"
_CHAINS = "/proto.control_plane.v1.TrustMaterialService/Chains"
_PATIENCE_S = 8
_OPTIONS = [("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0)]


class Prober:
    """Asks anywhere, and above all where a fault is or has just been."""

    def __init__(self, bench: Bench) -> None:
        self._bench = bench
        self._segments: set[str] = set()
        self._signers: set[Signer] = set()
        self._recent: list[Event] = []

    def watch(self, event: Event) -> None:
        self._recent = [*self._recent[-4:], event]

    def run(self, rng: random.Random) -> None:
        while not self._bench.stop.wait(0.15):
            self.look_up(*self._choose(rng), fresh=rng.random() < 0.3)

    def look_up(self, replica: str, shelf: str, fresh: bool) -> Lookup:
        """Retries as it is told. It records every try, and returns the last."""
        first_try = time.time()
        while True:
            lookup = self._ask(replica, shelf, first_try, fresh)
            self._bench.recorder.add(lookup)
            if lookup.retry_s is None or lookup.end - first_try > _PATIENCE_S:
                return lookup
            time.sleep(lookup.retry_s)

    def _choose(self, rng: random.Random) -> tuple[str, str]:
        topology = self._bench.topology
        network, about = rng.choice(topology.networks), rng.choice(topology.networks)
        replica = f"{network}/control-{rng.randint(1, REPLICAS)}"
        if self._recent and rng.random() < 0.6:
            event = rng.choice(self._recent)
            target = rng.choice(event.nodes or [event.link or about])
            if "/control-" in target:
                replica = target
            else:
                about = network_of(target)
        shelves = [f"core:{domain_of(about)}"]
        shelves += [f"down:{about}"] if about in topology.leaves else []
        shelves += ["up"] if network_of(replica) in topology.leaves else []
        return replica, rng.choice(shelves)

    def _request(self, network: str, shelf: str) -> bytes:
        kind, _, about = shelf.partition(":")
        own_cores = f"{domain_of(network)}-0"
        if kind == "up":
            source, destination = network, own_cores
        elif kind == "core":
            source = network if network in self._bench.topology.cores else own_cores
            destination = f"{about}-0"
        else:
            source, destination = f"{domain_of(about)}-0", about
        return encode(isd_as_number(source), isd_as_number(destination))

    def _ask(self, replica: str, shelf: str, first_try: float, fresh: bool) -> Lookup:
        request = self._request(network_of(replica), shelf)
        lookup = Lookup(replica, shelf, first_try, time.time(), 0, "answered")
        with grpc.insecure_channel(self._bench.lab.nodes[replica].grpc or "", _OPTIONS) as channel:
            method: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(_SEGMENTS)
            try:
                reply, call = method.with_call(
                    request, timeout=2.5, metadata=(("tessa-fresh", "1"),) if fresh else ()
                )
            except grpc.RpcError as error:
                lookup.end = time.time()
                busy = error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
                lookup.outcome = "busy" if busy else error.code().name.lower()
                if pushback := _header(error.trailing_metadata(), "grpc-retry-pushback-ms"):
                    lookup.retry_s = int(pushback) / 1000
                return lookup
            lookup.end = time.time()
            if _header(call.initial_metadata(), "tessa-partial"):
                lookup.outcome = "partial"
            for by_type in Fields(reply).blobs(1):
                for data in Fields(by_type).child(2).blobs(1):
                    lookup.segments.append(self._note(data, channel))
        return lookup

    def _note(self, data: bytes, channel: grpc.Channel) -> str:
        name = hashlib.sha256(data).hexdigest()[:16]
        if name not in self._segments:
            self._segments.add(name)
            self._bench.recorder.add(Segment(name, data.hex()))
            # The rules judge a segment that does not decode, or whose chain nobody ever serves.
            with contextlib.suppress(ValueError, grpc.RpcError):
                for entry in PathSegment.decode(data).entries:
                    self._fetch_chains(entry.signer, channel)
        return name

    def _fetch_chains(self, signer: Signer, channel: grpc.Channel) -> None:
        if signer in self._signers:
            return
        method: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(_CHAINS)
        reply = method(encode(isd_as_number(signer[0]), signer[1]), timeout=2)
        for chain in map(Fields, Fields(reply).blobs(1)):
            self._bench.recorder.add(Trust("chain", (chain.blob(1) + chain.blob(2)).hex()))
            self._signers.add(signer)


def _header(metadata: Iterable[object] | None, name: str) -> str | None:
    pairs = (pair for pair in metadata or () if isinstance(pair, tuple))
    return next((str(value) for key, value in pairs if key == name), None)
