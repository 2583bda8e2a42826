"""A network with a namespace for each process, so that any two can be cut off from each other.

Member number m has the LAN 10.m.0.0/24, with its routers at .1 and up, its replicas at .11 and up and
its hosts at .100. Link n is a veth pair of its own, and has interface number n at both ends.
"""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from . import joining
from .commands import call, ip, run, tessa
from .firewall import Firewall
from .folder import Json, both_ends, write_settings, write_topology
from .pages import Pages, fetch
from .process import Process, Program, daemon
from .segments import Answer, ask
from .setting import PORTS, TESSA, WORK, write
from .timing import wait_for
from .verdict import need, say


@dataclass
class Paths:
    """What `tessa paths` gave. A path is the tuple of the links that it crosses."""

    paths: set[tuple[int, ...]]
    error: str
    seconds: float

    def __str__(self) -> str:
        return f"paths {sorted(self.paths)}" if self.paths else self.error


class Node(Process, Pages):
    def __init__(self, member: "Member", name: str, octet: int) -> None:
        self.member, self.name, self.ip = member, name, f"10.{member.number}.0.{octet}"
        self.space, self.pages = f"{member.name}-{name}", f"{self.ip}:9100"
        self.log, self.data = WORK / f"{self.space}.log", member.folder / "data" / name
        self.env: dict[str, object] = {}
        self.inside = ["ip", "netns", "exec", self.space]
        firewall = Firewall(self.inside)
        self.drop, self.heal = firewall.drop, firewall.heal
        ip(
            f"netns add {self.space}",
            f"link add v{member.number}-{octet} master lan{member.number} up type veth peer name lan netns {self.space}",
        )
        self.run(f"ip link set lo up; ip addr add {self.ip}/24 dev lan; ip link set lan up")

    def run(self, line: str) -> str:
        return run(*self.inside, "sh", "-ec", line)

    def start(self) -> None:
        settings = [f"{key}={value}" for key, value in self.env.items()]
        self.launch(*self.inside, "env", *settings, *daemon(self.name, self.member.folder), stderr=self.log)

    def ask(self, first: "Member | str", last: "Member | str", fresh: bool = False) -> Answer:
        """One gRPC lookup of the segments between two members."""
        first, last = (it if isinstance(it, str) else it.isd_as for it in (first, last))
        return ask(f"{self.ip}:30252", first, last, fresh)

    def ask_patiently(
        self, first: "Member | str", last: "Member | str", fresh: bool = False, seconds: float = 5
    ) -> Answer:
        """The same, retried as told until it is answered or the time is up."""
        until = time.monotonic() + seconds
        while (answer := self.ask(first, last, fresh)).status != "ok" and time.monotonic() < until:
            time.sleep(answer.retry_s)
        return answer


class Member:
    def __init__(self, network: "Network", name: str, core: bool, replicas: int, routers: int, settings: Json) -> None:
        self.network, self.name, self.core, self.settings = network, name, core, settings
        self.number: int = len(network.members) + 1
        self.isd_as, self.folder = f"1-ff00:0:{self.number}", WORK / name
        ip(f"link add lan{self.number} up type bridge", f"addr add 10.{self.number}.0.100/24 dev lan{self.number}")
        self.routers = [Node(self, f"router-{'ABCD'[n]}", n + 1) for n in range(routers)]
        self.replicas = [Node(self, f"control-{n + 1}", n + 11) for n in range(replicas)]
        self.nodes = self.routers + self.replicas

    def configure(self) -> None:
        links = [it for it in self.network.links if any(end.member is self for end in it.ends)]
        routers = {
            router.name: (f"{router.ip}:30042", {it.number: it.interface(router) for it in links if router in it.ends})
            for router in self.routers
        }
        replicas = {it.name: f"{it.ip}:30252" for it in self.replicas}
        write_topology(self.folder, self.isd_as, self.core, routers, replicas)
        latencies = {"latency_ms": {it.number: it.latency_ms for it in links}}
        write_settings(self.folder, {it.name: it.pages for it in self.nodes}, latencies | self.settings)

    def start(self) -> None:
        self.configure()
        for node in self.nodes:
            node.start()

    def stop(self) -> None:
        for node in self.replicas + self.routers:
            node.stop()

    def reload(self) -> None:
        self.configure()
        for node in self.nodes:
            node.reload()

    def speakers(self) -> list[Node]:
        return [it for it in self.replicas if it.metric("tessa_speaker")]

    def paths(self, to: "Member", options: str = "") -> Paths:
        began = time.monotonic()
        done = call(TESSA, "paths", to.isd_as, "--net", self.folder, "--json", *options.split(), check=False)
        listed = json.loads(done.stdout or "{}").get("paths", [])
        paths = {tuple(hop["egress"] for hop in path["hops"][:-1]) for path in listed}
        return Paths(paths, done.stderr.strip(), time.monotonic() - began)

    def receive(self) -> str:
        """Starts `tessa recv`, and returns its address."""
        return Program("recv", "--net", self.folder).first_line()

    def gateway(self, to: str, timeout: float = 5) -> Callable[[], Any]:
        """Starts a gateway, and makes a first payment. The result makes another, and returns the reply's body."""
        listen = f"127.0.0.1:{next(PORTS)}"
        Program("gateway", "--net", self.folder, "--listen", listen).first_line()

        def pay() -> Any:
            return json.loads(fetch(listen, f"/v1/messages?to={to}&timeout={timeout}", "pay 100 EUR", timeout + 10)[1])

        first = pay()
        need(first["outcome"] == "acknowledged", f"the first payment failed: {first}")
        return pay

    def send(self, address: str, options: str = "") -> str:
        """Sends one message with `tessa send`. Returns "acknowledged", or else what it printed."""
        payment = write("payment", "pay 100 EUR\n").name
        done = tessa("send", address, payment, "--net", self.folder, *options.split(), check=False)
        return "acknowledged" if done.returncode == 0 else " ".join(done.stdout.split())


@dataclass
class Link:
    number: int
    kind: str
    ends: tuple[Node, Node]
    latency_ms: int

    def ip(self, side: int) -> str:
        return f"172.16.{self.number}.{side + 1}"

    def interface(self, router: Node) -> Json:
        members = self.ends[0].member.isd_as, self.ends[1].member.isd_as
        addresses = f"{self.ip(0)}:50000", f"{self.ip(1)}:50000"
        end = both_ends(self.number, self.kind, members, addresses)[self.ends.index(router)]
        return end | {"remote_interface_id": self.number}

    def cut(self, only: str = "") -> None:
        for router in self.ends:
            router.drop(f"iifname l{self.number} {only}")


class Network:
    """One trust domain, whose first core is its voter and CA."""

    def __init__(self) -> None:
        self.members: list[Member] = []
        self.links: list[Link] = []

    def member(self, name: str, core: bool = False, replicas: int = 3, routers: int = 1, **settings: Any) -> Member:
        self.members.append(Member(self, name, core, replicas, routers, settings))
        return self.members[-1]

    def link(self, upper: Member | Node, lower: Member | Node, kind: str | None = None, latency_ms: int = 1) -> Link:
        """Joins two routers, or two members' first routers. Both ends have yet to read it."""
        upper, lower = (it.routers[0] if isinstance(it, Member) else it for it in (upper, lower))
        kind = kind or ("core" if lower.member.core else "child")
        link = Link(max([it.number for it in self.links], default=0) + 1, kind, (upper, lower), latency_ms)
        name = f"l{link.number}"
        ip(f"-n {upper.space} link add {name} type veth peer name {name} netns {lower.space}")
        for side, router in enumerate(link.ends):
            router.run(f"ip addr add {link.ip(side)}/30 dev {name}; ip link set {name} up")
        self.links.append(link)
        return link

    def make_keys(self) -> None:
        cores = [it for it in self.members if it.core]
        self.ca, self.trc = cores[0], joining.found(cores[:1], cores)
        for member in self.members:
            self.enrol(member)

    def enrol(self, member: Member) -> None:
        joining.enrol(member, self.ca, self.trc)

    def start(self) -> None:
        self.make_keys()
        for member in self.members:
            member.start()


def part(these: list[Node], those: list[Node]) -> None:
    """Cuts two groups of one member's nodes off from each other. Hosts still reach them all."""
    for one in these:
        for other in those:
            one.drop(f"ip saddr {other.ip}")
            other.drop(f"ip saddr {one.ip}")


def wait_for_paths(source: Member, to: Member, count: int = 1, seconds: float = 40) -> Paths:
    def enough() -> Paths | None:
        found = source.paths(to, "--fresh --timeout 2")
        return found if len(found.paths) >= count else None

    found = wait_for(enough, seconds, f"{count} path(s) from {source.name} to {to.name}", 0.1)
    assert found
    say(f"{source.name} to {to.name}: {found if len(found.paths) < 9 else f'{len(found.paths)} paths'}")
    return found


def wait_for_segments(
    replica: Node, first: Member | str, last: Member | str, count: int = 1, seconds: float = 40
) -> Answer:
    def enough() -> Answer | None:
        answer = replica.ask(first, last, fresh=True)
        return answer if answer.whole and len(answer.segments) >= count else None

    answer = wait_for(enough, seconds, f"{count} segment(s) at {replica.space}", 0.1)
    assert answer
    return answer


def must_send(source: Member, address: str) -> None:
    outcome = source.send(address)
    need(outcome == "acknowledged", f"a message from {source.name} before the fault: {outcome}")
