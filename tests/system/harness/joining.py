"""The commands of docs/operate/joining.md. A member's folder has the member's name."""

from collections.abc import Sequence
from typing import Protocol

from .commands import pki
from .setting import TESSA


class Party(Protocol):
    name: str
    isd_as: str


def ceremony(name: str, signers: Sequence[Party], build: str, after: str = "", program: str = TESSA) -> str:
    """Builds, signs and combines a TRC. Returns its file."""
    after = after and f"--after {after}"
    pki(f"trc build {build} {after} --out {name}.payload", program=program)
    for it in signers:
        pki(f"trc sign {name}.payload {after} --net {it.name} --out {name}.{it.name}", offline=True, program=program)
    pki(f"trc combine {' '.join(f'{name}.{it.name}' for it in signers)} --out {name}.trc", program=program)
    return f"{name}.trc"


def found(roots: Sequence[Party], cores: Sequence[Party], build: str = "", program: str = TESSA) -> str:
    """Makes a domain's first TRC, with each of `roots` as a voter and a root. Returns its file."""
    for it in roots:
        pki(f"cert {it.isd_as} sensitive regular root --net {it.name} --out {it.name}.crt", program=program)
    build = f"{' '.join(f'{it.name}.crt' for it in roots)} {cores_option(cores)} {build}"
    return ceremony(f"ISD{roots[0].isd_as.split('-')[0]}-S1", roots, build, program=program)


def cores_option(cores: Sequence[Party]) -> str:
    return "--cores " + ",".join(it.isd_as for it in cores)


def enrol(member: Party, ca: Party, trc: str, approve: str = "", program: str = TESSA) -> None:
    name = member.name
    for line in (
        f"trc publish {trc} --net {name}",
        f"keys --net {name}",
        f"request {member.isd_as} --net {name} --out {name}.csr",
        f"approve {name}.csr --net {ca.name} --out {name}.pem {approve}",
        f"accept {name}.pem --net {name}",
    ):
        pki(line, program=program)
