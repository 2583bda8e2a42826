"""Lookups over gRPC, as a stock SCION client makes them."""

import struct
from dataclasses import dataclass, field
from typing import Any

import grpc

ANY_CORE = "1-0"
SEGMENTS = "/proto.control_plane.v1.SegmentLookupService/Segments"


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def delimited(number: int, data: bytes) -> bytes:
    """A protobuf field that has a length."""
    return varint(number << 3 | 2) + varint(len(data)) + data


def http2_frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def fields(data: bytes) -> dict[int, list[Any]]:
    """A protobuf message as {number: [values]}."""
    found: dict[int, list[Any]] = {}
    at = 0

    def number() -> int:
        nonlocal at
        value = shift = 0
        while True:
            byte, at = data[at], at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while at < len(data):
        key = number()
        if key & 7 == 0:
            value: int | bytes = number()
        else:
            size = {1: 8, 5: 4}.get(key & 7) or number()
            value, at = data[at : at + size], at + size
        found.setdefault(key >> 3, []).append(value)
    return found


def inside(data: Any, *numbers: int) -> Any:
    for number in numbers:
        data = fields(data).get(number, [b""])[0]
    return data


def isd_as_number(text: str) -> int:
    isd, groups = text.split("-")
    return int(isd) << 48 | int("".join(it.zfill(4) for it in groups.split(":")), 16)


@dataclass
class Answer:
    """What a gRPC lookup gave. A segment is the tuple of the links that it crosses."""

    status: str
    partial: bool = False
    segments: set[tuple[int, ...]] = field(default_factory=set)
    peering_links: set[int] = field(default_factory=set)
    size: int = 0
    retry_s: float = 0.1

    @property
    def whole(self) -> bool:
        return self.status == "ok" and not self.partial

    def __str__(self) -> str:
        if self.status != "ok":
            return self.status
        shown = sorted(self.segments) if len(self.segments) < 6 else f"{len(self.segments)} segments"
        return f"{'partial' if self.partial else 'not partial'} {shown}"


def ask(server: str, first: str, last: str, fresh: bool) -> Answer:
    """One gRPC lookup of the segments between two members."""
    ends = [isd_as_number(it) for it in (first, last)]
    options = [("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    with grpc.insecure_channel(server, options) as channel:
        try:
            method: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(SEGMENTS)
            reply, call = method.with_call(
                b"\x08" + varint(ends[0]) + b"\x10" + varint(ends[1]),
                timeout=3,
                metadata=(("tessa-fresh", "1"),) * fresh,
            )
        except grpc.RpcError as error:
            is_busy = error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
            retry_ms = {it.key: it.value for it in error.trailing_metadata() or ()}.get("grpc-retry-pushback-ms", 100)
            return Answer("busy" if is_busy else error.code().name.lower(), retry_s=int(retry_ms) / 1000)
        answer = Answer("ok", any(it[0] == "tessa-partial" for it in call.initial_metadata()), size=len(reply))
    for by_type in fields(reply).get(1, []):
        for segment in fields(inside(by_type, 2)).get(1, []):
            hops = [inside(entry, 1, 1, 2) for entry in fields(segment)[2]]
            answer.segments.add(tuple(inside(hop, 3, 1, 2) for hop in hops[:-1]))
            answer.peering_links |= {inside(peer, 4, 1) for hop in hops for peer in fields(hop).get(4, [])}
    return answer
