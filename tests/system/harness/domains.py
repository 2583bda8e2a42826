"""Trust domains on loopback, whose members have one router each, and hosts that pay with the product's tools.

Member number N (in the order of `add`) lives in 127.0.N.0/24. Its folders are NAME (all its
secrets), NAME-router and NAME-1, NAME-2... (one for each replica).
"""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self, Unpack

from . import joining
from .commands import Done, How, pki, tell, tessa
from .firewall import drop
from .folder import Json, both_ends, write_settings, write_topology
from .pages import fetch, get
from .process import Process, daemon
from .setting import TESSA
from .timing import comes_true, wait
from .verdict import need, say

# T7, T8 and T9 allow 5 s. The rest is for a busy machine.
SPREAD = 8
# "router", or a replica's number.
NodeName = str | int


class Member:
    def __init__(self, name: str, isd_as: str, number: int, core: bool, replicas: int) -> None:
        self.name, self.isd_as, self.number, self.core = name, isd_as, number, core
        self.isd, self.replicas = isd_as.split("-")[0], range(1, replicas + 1)
        self.hosts, self.is_ca = 0, False
        self.interfaces: dict[str, Json] = {}
        self.running: dict[NodeName, Process] = {}
        self.settings: Json = {}

    def ip(self, last: int) -> str:
        return f"127.0.{self.number}.{last}"

    def describe(self) -> None:
        def replicas(port: int) -> dict[str, str]:
            return {f"control-{n}": f"{self.ip(10 + n)}:{port}" for n in self.replicas}

        routers = {"router-A": (f"{self.ip(1)}:30042", self.interfaces)}
        write_topology(Path(self.name), self.isd_as, self.core, routers, replicas(30252))
        write_settings(Path(self.name), replicas(9100), self.settings)

    def export(self, extra: str = "", **how: Unpack[How]) -> None:
        pki(f"export router --net {self.name} --out {self.name}-router", **how)
        for n in self.replicas:
            pki(f"export {'ca' if self.is_ca else 'replica'} {extra} --net {self.name} --out {self.name}-{n}", **how)

    def start(self, *nodes: NodeName, program: str = TESSA) -> None:
        for node in nodes or ("router", *self.replicas):
            name, folder = "router-A" if node == "router" else f"control-{node}", f"{self.name}-{node}"
            self.running[node] = Process()
            self.running[node].launch(*daemon(name, folder, program), stderr=Path(f"{folder}.log"))

    def signal(self, which: int | str, *nodes: NodeName) -> None:
        for node in nodes or self.running:
            self.running[node].signal(which)

    def stop(self, *nodes: NodeName) -> None:
        self.signal("TERM", *nodes)
        for node in nodes or list(self.running):
            self.running.pop(node).wait(20)

    def reload(self, extra: str = "", **how: Unpack[How]) -> None:
        """Exports again, and sends SIGHUP."""
        self.export(extra, **how)
        self.signal("HUP")

    def page(self, path: str, replica: int = 1) -> str:
        return get((self.ip(10 + replica), 9100), path, 3)

    def status(self, replica: int = 1) -> Any:
        return json.loads(self.page("/status", replica) or "{}")

    def has_trc(self, name: str) -> bool:
        return all(name in self.status(n).get("trcs", []) for n in self.replicas)

    def reaches(self, other: "Member", through: Sequence["Member"] = ()) -> bool:
        """Whether it has a path, and one through each of `through`."""
        done = tessa(f"paths {other.isd_as} --net {self.name} --timeout 2", check=False)
        return done.returncode == 0 and all(f"{it.isd_as} " in done.stdout for it in through)

    def host(self, name: str) -> "Host":
        self.hosts += 1
        return Host(name, self, self.ip(20 + self.hosts))


class Host(Process):
    """A folder with a key of its own, and a grant."""

    def __init__(self, name: str, member: Member, ip: str) -> None:
        self.name, self.member, self.ip, self.sent = name, member, ip, 0
        self.address = f"{member.isd_as},{ip}:31000/0"
        self.is_gateway, self.said = False, ""
        self.digest = pki(f"host key --net {name} --out {name}.pub").stdout.split()[-1]
        self.grant()

    def grant(self, **how: Unpack[How]) -> Done:
        return pki(f"host grant {self.name}.pub --ip {self.ip} --net {self.member.name} --out {self.name}", **how)

    def revoke(self) -> None:
        """The runbook "A host"."""
        tell(f"host revoke {self.name}.pub --net {self.member.name}")
        self.member.reload()

    def serve(self, words: str) -> Self:
        """It prints to NAME.out, and logs to NAME.log."""
        out, log = Path(f"{self.name}.out"), Path(f"{self.name}.log")
        out.write_text("")
        self.launch(TESSA, *words.split(), "--net", self.name, "--bind", f"{self.ip}:31000", stdout=out, stderr=log)
        wait(f"the start of {self.name}", out.read_text, 20, 0.01)
        return self

    def recv(self) -> Self:
        return self.serve("recv")

    def gateway(self, extra: str = "") -> Self:
        self.is_gateway = True
        return self.serve(f"gateway --listen {self.ip}:8000 {extra}")

    def stop(self, how: int | str = "TERM") -> int:
        code, self.is_gateway = super().stop(how), False
        return code

    def page(self, path: str) -> str:
        return fetch((self.ip, 8000), path, timeout=3)[1]

    def pay(self, to: "Host", timeout: float = 2, text: str | None = None) -> str:
        """Sends one payment, through the running gateway or else with `tessa send`. Returns its outcome."""
        self.sent += 1
        text = text or f"{self.name}-payment-{self.sent}"
        if self.is_gateway:
            target = f"/v1/messages?to={to.address}&timeout={timeout}"
            answer = json.loads(fetch((self.ip, 8000), target, text, timeout + 10)[1])
            self.said = f"{answer['outcome']} {answer['reason'] or ''}".strip()
            return str(answer["outcome"])
        Path(text).write_text(text)
        done = tessa(f"send {to.address} {text} --net {self.name} --timeout {timeout}", check=False)
        self.said = done.stdout.strip().splitlines()[-1]
        need("--help" not in self.said, f"tessa send: {done.stdout}")
        return {0: "acknowledged", 1: "not_sent", 2: "refused"}.get(done.returncode, "unknown")

    def pays(self, to: "Host", seconds: float = 0) -> bool:
        """Whether a payment is acknowledged, at the first try or within that time."""
        return comes_true(seconds, lambda: self.pay(to) == "acknowledged")

    def must_pay(self, to: "Host") -> None:
        need(self.pays(to, 45), f"{self.name} cannot pay {to.name}: {self.said}")
        say(f"{self.name} pays {to.name}")

    def must_not_pay(self, to: "Host") -> None:
        need(comes_true(SPREAD, lambda: not self.pays(to)), f"{self.name} still pays {to.name}")
        say(f"{self.name} cannot pay {to.name}: {self.said}")


class Network:
    def __init__(self, program: str = TESSA) -> None:
        self.members: list[Member] = []
        self.program, self.links = program, 0

    def add(self, name: str, isd_as: str, core: bool = False, replicas: int = 1) -> Member:
        self.members.append(Member(name, isd_as, len(self.members) + 1, core, replicas))
        return self.members[-1]

    def link(self, a: Member, kind: str, b: Member) -> int:
        """`b` is the `kind` of `a`. The link has the same number at both ends."""
        self.links = number = self.links + 1
        addresses = f"127.1.{number}.1:50000", f"127.1.{number}.2:50000"
        a.interfaces[str(number)], b.interfaces[str(number)] = both_ends(number, kind, (a.isd_as, b.isd_as), addresses)
        return number

    def found(self, *roots: Member, build: str = "", approve: str = "") -> str:
        """Founds a domain, in which the first of its `roots` is everybody's CA. Returns the file of its TRC."""
        own = [it for it in self.members if it.isd == roots[0].isd]
        trc = joining.found(roots, [it for it in own if it.core], build, self.program)
        for member in own:
            member.is_ca |= member in roots
            joining.enrol(member, roots[0], trc, approve, self.program)
        return trc

    def cores(self, isd: str) -> str:
        return joining.cores_option([it for it in self.members if it.isd == isd and it.core])

    def start(self) -> None:
        for member in self.members:
            member.describe()
            member.export(program=self.program)
        for member in self.members:
            member.start(program=self.program)
        wait("every replica's start", lambda: all(it.status(n) for it in self.members for n in it.replicas), 30)


def replace_root(owner: Member, voters: Sequence[Member], after: str, grace: str = "2h", offline: bool = False) -> Done:
    """The section "Replace a root" of docs/operate/joining.md. Returns what `publish` did."""
    pki(f"cert {owner.isd_as} root --net {owner.name} --out root.crt", offline=offline)
    owner.reload(offline=offline)
    trc = joining.ceremony(f"ISD{owner.isd}-S2", voters, f"root.crt --grace {grace}", after)
    done = tell(f"trc publish {trc} --net {owner.name}", offline=offline, check=False)
    if offline:
        owner.reload(offline=True)
    return done


def cut(link: int) -> None:
    """Drops all that crosses the link."""
    drop(f"ip daddr 127.1.{link}.0/24")
