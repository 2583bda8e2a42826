"""A network as its operator sees it: a folder for each member, and an export for each machine.

Member number m has the loopback addresses 127.m.0.0/24, and link n has 127.200.n.0/24.
"""

import shutil
import time
from pathlib import Path
from typing import Self, Unpack

from . import joining
from .commands import Done, How, tessa
from .firewall import drop, heal
from .folder import Json, both_ends, write_settings, write_topology
from .library import Host
from .pages import Pages
from .process import Process, daemon
from .setting import TESSA, WORK
from .timing import wait


class Node(Process, Pages):
    """A router or replica, with a machine's folder of its own."""

    def __init__(self, member: "Member", name: str, octet: int) -> None:
        self.member, self.name = member, name
        self.is_router = name.startswith("router")
        self.ip = f"127.{member.number}.0.{octet}"
        self.addr, self.pages = f"{self.ip}:30042", f"{self.ip}:9100"
        self.dir = WORK / f"{member.name}-{name}-{octet}"
        self.role = "router" if self.is_router else "ca" if member.is_ca else "replica"

    def __str__(self) -> str:
        return f"{self.member.name}/{self.name}"

    def export(self, *more: object, **how: Unpack[How]) -> Done:
        return self.member.pki("export", self.role, "--out", self.dir, *more, **how)

    def start(self, program: str = TESSA) -> None:
        self.launch(*daemon(self.name, self.dir, program), stderr=Path(f"{self.dir}.log"))

    def restart(self, program: str = TESSA) -> None:
        self.stop()
        self.start(program)

    def log(self) -> str:
        return Path(f"{self.dir}.log").read_text()


class Member:
    def __init__(self, name: str, number: int, isd: int, core: bool, is_ca: bool, routers: int, replicas: int) -> None:
        self.name, self.number, self.core, self.is_ca = name, number, core, is_ca
        self.isd, self.dir, self.lifetime = isd, WORK / name, "3d"
        self.ia = self.isd_as = f"{isd}-ff00:0:{number}"
        self.routers = [Node(self, f"router-{'ABC'[i]}", 1 + i) for i in range(routers)]
        self.replicas = [Node(self, f"control-{1 + i}", 11 + i) for i in range(replicas)]
        # By number, each with the place of its router.
        self.interfaces: dict[int, tuple[int, Json]] = {}
        self.settings: Json = {}
        self.hosts: list[Host] = []

    @property
    def nodes(self) -> list[Node]:
        return self.routers + self.replicas

    def pki(self, *words: object, **how: Unpack[How]) -> Done:
        return tessa("pki", *words, "--net", self.dir, **how)

    def describe(self) -> None:
        """Writes topology.json and tessa.json in the member's own folder."""
        routers = {
            router.name: (router.addr, {number: end for number, (at, end) in self.interfaces.items() if at == place})
            for place, router in enumerate(self.routers)
        }
        write_topology(self.dir, self.ia, self.core, routers, {it.name: it.addr for it in self.replicas})
        write_settings(self.dir, {it.name: it.pages for it in self.nodes}, self.settings)

    def apply(self, **how: Unpack[How]) -> None:
        """Exports and reloads the routers, and then the replicas."""
        self.describe()
        for node in self.nodes:
            node.export(**how)
            node.reload()

    def make_cores(self, *cores: "Member") -> None:
        """As its domain's only voter, publishes the first update of the TRC, with these cores and no grace."""
        names = ",".join(it.ia for it in cores)
        update = ["--after", f"ISD{self.isd}-S1.trc", "--grace", "0s", "--cores", names, "--authoritative", names]
        tessa("pki", "trc", "build", *update, "--out", "S2.payload")
        self.pki("trc", "sign", "S2.payload", "--out", "S2.trc")
        self.pki("trc", "publish", "S2.trc")

    def back_up(self) -> None:
        shutil.copytree(self.dir, f"{self.dir}.backup")

    def restore(self) -> None:
        shutil.rmtree(self.dir)
        shutil.copytree(f"{self.dir}.backup", self.dir)

    def doctor(self, folder: Path | None = None) -> tuple[int, str]:
        done = tessa("doctor", "--net", folder or self.dir, check=False)
        return done.returncode, done.stdout.strip()

    def paths(self, to: "Member", program: str = TESSA) -> str:
        done = tessa("paths", to.ia, "--net", self.dir, check=False, program=program)
        return done.stdout if done.returncode == 0 else ""

    def host(self, start: bool = True) -> Host:
        host = Host(self, f"127.{self.number}.0.{101 + len(self.hosts)}")
        self.hosts.append(host)
        return host.start() if start else host

    def replace_replica(self, place: int) -> Node:
        """Follows docs/operate/runbooks.md for a dead replica's machine. Returns the old one."""
        old = self.replicas[place]
        new = self.replicas[place] = Node(self, old.name, 21 + place)
        self.describe()
        for node in self.nodes:
            node.export()
        for host in self.hosts:
            host.grant()
        new.start()
        for router in self.routers:
            router.reload()
        for other in (it for it in self.replicas if it is not new):
            other.restart()
            wait(f"the store of {other}", lambda: other.metric("tessa_store_ready") == 1)
        wait("three healthy replicas", lambda: all(it.is_ok() for it in self.replicas))
        return old


class Network:
    def __init__(self, program: str = TESSA) -> None:
        self.program, self.links = program, 0
        self.members: list[Member] = []
        self.cuts: dict[int, int] = {}

    @property
    def nodes(self) -> list[Node]:
        return [node for member in self.members for node in member.nodes]

    def member(self, name: str, isd: int = 1, core: bool = False, routers: int = 1, replicas: int = 1) -> Member:
        """The first member of a domain is its voter, root and CA."""
        is_ca = all(it.isd != isd for it in self.members)
        self.members.append(Member(name, 1 + len(self.members), isd, core or is_ca, is_ca, routers, replicas))
        return self.members[-1]

    def link(self, near: Member, far: Member, routers: tuple[int, int] = (0, 0)) -> int:
        """A core link, or one from a parent to its child. Both ends give it the returned number."""
        self.links = number = self.links + 1
        addresses = f"127.200.{number}.1:50000", f"127.200.{number}.2:50000"
        ends = both_ends(number, "core" if far.core else "child", (near.ia, far.ia), addresses)
        near.interfaces[number], far.interfaces[number] = zip(routers, ends)
        return number

    def cut(self, link: int) -> None:
        if link not in self.cuts:
            self.cuts[link] = drop(f"ip daddr 127.200.{link}.0/24")

    def mend(self, link: int) -> None:
        heal(self.cuts.pop(link))

    def flap(self, link: int, times: int = 1) -> None:
        """Fails the link until its routers notice, and leaves it up for a moment."""

        def states() -> set[str | None]:
            return {node.state(link) for node in self.nodes if node.is_router} - {None}

        for _ in range(times):
            self.cut(link)
            wait("the link to fail", lambda: states() == {"down"})
            time.sleep(0.6)
            self.mend(link)
            wait("the link to return", lambda: states() == {"up"})
            time.sleep(1)

    def enrol(self) -> Self:
        for ca in (it for it in self.members if it.is_ca):
            own = [it for it in self.members if it.isd == ca.isd]
            trc = joining.found([ca], [it for it in own if it.core], program=self.program)
            for it in own:
                joining.enrol(it, ca, trc, f"--lifetime {it.lifetime}", self.program)
        for member in self.members:
            member.describe()
        return self

    def start(self, healthy: bool = True) -> Self:
        for node in self.nodes:
            node.export()
        for node in self.nodes:
            node.start()
        if healthy:
            self.settle()
        return self

    def settle(self) -> None:
        wait("every /health to say ok", lambda: all(it.is_ok() for it in self.nodes))


def start_house_and_bank() -> tuple[Member, Member]:
    """A core and its only child."""
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    net.enrol().start()
    return house, bank
