"""Hosts with a key of their own, as `tessa pki host` makes them."""

import json
import time
from pathlib import Path

from audit.clients.base import Bench
from audit.record import Trouble

_RENEW_S = 60
_LIFETIME = "5m"


def make_host(bench: Bench, network: str) -> None:
    bench.hosts[network] = bench.folder / f"host-{network.replace(':', '_')}"
    make_folder(bench, network, bench.hosts[network])


def make_folder(bench: Bench, network: str, folder: Path, lifetime: str = _LIFETIME) -> None:
    if error := bench.call(folder, "pki", "host", "key", "--out", f"{folder}.pub"):
        raise RuntimeError(error)
    _grant(bench, network, folder, lifetime)


def renew(bench: Bench) -> None:
    """Grants are short, so a running host must take up the new ones."""
    while not bench.stop.wait(_RENEW_S):
        for network, folder in bench.hosts.items():
            _grant(bench, network, folder)


def _grant(bench: Bench, network: str, host: Path, lifetime: str = _LIFETIME) -> None:
    member = bench.lab.members[network]
    address = json.loads((member / "tessa.json").read_text())["host_ip"]
    options = ["--ip", address, "--out", str(host), "--lifetime", lifetime]
    error = bench.call(member, "pki", "host", "grant", f"{host}.pub", *options)
    if flaw := error or _leak(member, host):
        bench.recorder.add(Trouble(time.time(), f"a grant of {network}: {flaw}"))


def _leak(member: Path, host: Path) -> str:
    secrets = {file.read_bytes().strip() for file in member.rglob("*.key")}
    files = {file: file.read_bytes() for file in host.rglob("*") if file.is_file()}
    leaks = [str(file) for file, data in files.items() if any(key in data for key in secrets)]
    return f"a key of the member is in {leaks}" if leaks else ""
