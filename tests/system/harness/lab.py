"""A lab of four members, with `send`, `recv` and tunnels on it.

ALICE --- NORTH --- BOB        NORTH and SOUTH are the cores. The way through NORTH is the faster.
   \\        |       /
    `---- SOUTH ---'
"""

import json
import resource
import time
from pathlib import Path
from typing import Any, Unpack

from .commands import call, run
from .firewall import drop, drop_towards, heal
from .process import Program, Wiring, allow_many_files
from .setting import TESSA, WORK, write
from .timing import wait_for

NORTH, SOUTH, ALICE, BOB = "1-ff00:0:110", "1-ff00:0:120", "1-ff00:0:111", "1-ff00:0:112"
ALLOW_ALL, DENY_ALL = 'acl: ["+"]\n', f'acl: ["- {NORTH}", "- {SOUTH}", "+"]\n'


def avoiding(network: str) -> str:
    return f'acl: ["- {network}", "+"]\n'


def write_four(alice_mbit: float | None = None) -> Path:
    """The topology's file."""
    rate = f", bandwidth_mbit: {alice_mbit}" if alice_mbit else ""
    return write(
        "four.topo",
        f"""
ASes:
  "{NORTH}": {{core: true, voting: true, authoritative: true, issuing: true, replicas: 1}}
  "{SOUTH}": {{core: true, replicas: 1, cert_issuer: "{NORTH}"}}
  "{ALICE}": {{cert_issuer: "{NORTH}", replicas: 1}}
  "{BOB}": {{cert_issuer: "{NORTH}", replicas: 1}}
links:
  - {{a: "{NORTH}-A#9", b: "{SOUTH}-A#9", linkAtoB: CORE, latency_ms: 5}}
  - {{a: "{NORTH}-A#1", b: "{ALICE}-A#1", linkAtoB: CHILD, latency_ms: 1{rate}}}
  - {{a: "{SOUTH}-A#1", b: "{ALICE}-B#2", linkAtoB: CHILD, latency_ms: 5{rate}}}
  - {{a: "{NORTH}-A#2", b: "{BOB}-A#1", linkAtoB: CHILD, latency_ms: 1}}
  - {{a: "{SOUTH}-A#2", b: "{BOB}-B#2", linkAtoB: CHILD, latency_ms: 5}}
""",
    )


class Network:
    def __init__(self, alice_mbit: float | None = None) -> None:
        """`alice_mbit` is the rate of each of ALICE's two links."""
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        allow_many_files()
        topology = write_four(alice_mbit)
        self.dir = WORK / "lab"
        run(TESSA, "lab", "up", topology, "--dir", self.dir)
        self.manifest = json.loads((self.dir / "lab.json").read_text())
        self.drop, self.heal = drop, heal
        for source, target in (ALICE, BOB), (BOB, ALICE):
            wait_for(lambda: len(self.paths(source, target)) >= 4, 30, "four paths")

    def net(self, member: str) -> str:
        return str(self.manifest["networks"][member]["dir"])

    def ip(self, member: str, node: str = "control-1") -> str:
        addr: str = next(it["addr"] for it in self.manifest["nodes"] if it["name"] == f"{member}/{node}")
        return addr.split(":")[0]

    def router(self, member: str, tag: str) -> str:
        """The address from which this router delivers to the member's hosts."""
        routers = json.loads(Path(self.net(member), "topology.json").read_text())["border_routers"]
        return str(routers[f"router-{tag}"]["internal_addr"])

    def paths(self, source: str, target: str, *options: object) -> Any:
        done = call(TESSA, "paths", target, "--net", self.net(source), "--json", *options, check=False)
        return json.loads(done.stdout)["paths"] if done.returncode == 0 else []

    def cut_off(self, member: str) -> int:
        """Silently cuts all of a member's links."""
        links = [it for it in self.manifest["links"] if it["b"].startswith(member)]
        return drop_towards(*(it[end].split(":") for it in links for end in ("a_addr", "b_addr")))

    def degrade(self, link: str, keys: str, hostile: bool = True) -> None:
        """Plays the lab's event with these `keys`. A `hostile` link spares keepalives and control traffic."""
        event = f'{{do: degrade, link: "{link}", hostile: {json.dumps(hostile)}, {keys}}}'
        run(TESSA, "lab", "fault", "--dir", self.dir, event)

    def recv(self, *options: object, member: str = BOB, **how: Unpack[Wiring]) -> Program:
        program = Program("recv", "--net", self.net(member), *options, **how)
        if "stdout" not in how:
            program.address = program.first_line()
        return program

    def send(self, address: str, *arguments: object, member: str = ALICE, **how: Unpack[Wiring]) -> Program:
        return Program("send", address, *arguments, "--net", self.net(member), **how)

    def serve(
        self, port: int, *options: object, host: str = "127.0.0.1", bind: int = 31100, **how: Unpack[Wiring]
    ) -> Program:
        """BOB's end of a tunnel to a local port. Its address is the same at each start."""
        words = ["--to", f"{host}:{port}", "--allow", ALICE, *self._at(BOB, bind), *options]
        program = Program("tunnel", "serve", *words, **how)
        program.address = program.first_line()
        return program

    def connect(self, serve: Program, *options: object, bind: int = 31200, **how: Unpack[Wiring]) -> Program:
        words = [serve.address, "--listen", "127.0.0.1:0", *self._at(ALICE, bind), *options]
        program = Program("tunnel", "connect", *words, **how)
        program.port = int(program.first_line().rsplit(":", 1)[1])
        return program

    def _at(self, member: str, port: int) -> list[str]:
        return ["--net", self.net(member), "--bind", f"{self.ip(member)}:{port}"]


def reload(program: Program, policy_file: Path, text: str) -> None:
    policy_file.write_text(text)
    program.reload()
    time.sleep(0.3)
