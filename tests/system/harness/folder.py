"""A member's topology.json and tessa.json."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

Json = dict[str, Any]
FAR_END = {"core": "core", "child": "parent", "peer": "peer"}


def interface(far: str, kind: str, local: str, remote: str) -> Json:
    """One end of a link to the member `far`, which is our `kind`."""
    return {"isd_as": far, "link_to": kind, "mtu": 1472, "underlay": {"local": local, "remote": remote}}


def both_ends(number: int, kind: str, members: tuple[str, str], addresses: tuple[str, str]) -> list[Json]:
    """The second member is the `kind` of the first. The link has the same number at both ends."""
    peering = {"remote_interface_id": number} if kind == "peer" else {}
    return [
        interface(members[1 - side], link_to, addresses[side], addresses[1 - side]) | peering
        for side, link_to in enumerate((kind, FAR_END[kind]))
    ]


def write_topology(
    folder: Path,
    isd_as: str,
    core: bool,
    routers: Mapping[str, tuple[str, Mapping[Any, Json]]],
    replicas: Mapping[str, str],
) -> None:
    """By name: each router's address and its interfaces by number, and each replica's address."""
    topology = {
        "isd_as": isd_as,
        "attributes": ["core"] * core,
        "mtu": 1472,
        "dispatched_ports": "1024-65535",
        "border_routers": {name: {"internal_addr": at, "interfaces": ends} for name, (at, ends) in routers.items()},
        "control_service": {name: {"addr": at} for name, at in replicas.items()},
    }
    folder.mkdir(exist_ok=True)
    (folder / "topology.json").write_text(json.dumps(topology, indent=1))


def write_settings(folder: Path, pages: Mapping[str, object], more: Json) -> None:
    """`pages` has the address of each node's pages, by its name."""
    nodes = {name: {"metrics": address} for name, address in pages.items()}
    (folder / "tessa.json").write_text(json.dumps({"nodes": nodes} | more, indent=1))
