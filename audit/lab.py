"""A running lab, seen through its commands and `lab.json`."""

import json
import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from audit.record import Fault
from audit.schedule import Event
from audit.topology import network_of


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    pid_file: Path
    log: Path
    data_dir: Path
    grpc: str | None
    metrics: str | None

    @staticmethod
    def listed(node: dict[str, str]) -> "Node":
        pid_file, log, data = (Path(node[key] or "") for key in ("pid_file", "log", "data_dir"))
        return Node(node["name"], node["role"], pid_file, log, data, node["grpc"], node["metrics"])

    def pid(self) -> int | None:
        try:
            return int(self.pid_file.read_text())
        except (OSError, ValueError):
            return None


def member_folders(folder: Path) -> dict[str, Path]:
    """Each network's folder in a lab or a plan, wherever that has been copied."""
    return {path.name.replace("_", ":"): path for path in (folder / "networks").iterdir()}


def _is_alive(pid: int | None) -> bool:
    """Until its last thread has ended. The first stays as a zombie until it is waited for."""
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return any("State:\tZ" not in (thread / "status").read_text() for thread in threads)
    except OSError:
        return Path(f"/proc/{pid}").exists()


def _born(pid: int | None) -> str | None:
    """When the process started. On a busy machine, another may have its number within seconds."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    except OSError:
        return None


class Lab:
    """Starts a scenario's routers and replicas; `down` stops them."""

    def __init__(self, binary: Path, scenario: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self._command("up", str(scenario))
        listed = json.loads((folder / "lab.json").read_text())
        self.members = member_folders(folder)
        self.nodes = {node["name"]: Node.listed(node) for node in listed["nodes"]}

    def down(self) -> None:
        self._command("down")

    def play(self, event: Event) -> Fault:
        """Plays an event, and returns once it is over."""
        start = time.time()
        if event.do == "revoke":
            self._revoke(event)
            return event.as_fault(start, time.time(), time.time())
        if event.do in ("drain", "ban"):
            switch = self._drain if event.do == "drain" else self._ban
            switch(event, True)
            certain = time.time()
            time.sleep(event.for_s)
            end = time.time()
            switch(event, False)
            return event.as_fault(start, certain, end)
        if not event.by_signal:
            self._command("fault", json.dumps(event.as_yaml()))
            certain = time.time()
            time.sleep(event.for_s)
            return event.as_fault(start, certain, max(certain, start + event.for_s))
        born = {pid: _born(pid) for pid in (self.nodes[node].pid() for node in event.nodes)}
        self._signal(event.nodes, signal.SIGKILL if event.do == "kill" else signal.SIGSTOP)
        certain = time.time()
        time.sleep(event.for_s)
        # One that waits for a stalled disk dies only afterwards, and cannot be started until then.
        while event.do == "kill" and any(_born(p) == born[p] and _is_alive(p) for p in born):
            time.sleep(0.05)
        end = time.time()
        if event.do == "kill":
            for node in event.nodes:
                if event.options.get("disk") == "damaged":
                    self._damage(node)
                self._command("start", node)
        else:
            self._signal(event.nodes, signal.SIGCONT)
        return event.as_fault(start, certain, end)

    def stop_batching(self) -> None:
        """Gives every member the defaults of a real one."""
        for network in self.members:
            self._change(network, {"batch_wait_ms": 0, "batch_wait_grows": False})

    def _drain(self, event: Event, drained: bool) -> None:
        network, _, interface = str(event.link).partition("#")
        self._change(network, {"drained": [int(interface)] if drained else []})

    def _change(self, network: str, changes: dict[str, object]) -> None:
        """As the manual says: edit the settings, and reload."""
        file = self.members[network] / "tessa.json"
        settings = json.loads(file.read_text()) | changes
        file.with_suffix(".new").write_text(json.dumps(settings))
        file.with_suffix(".new").replace(file)
        ours = [node for node in self.nodes.values() if network_of(node.name) == network]
        self._signal([node.name for node in ours if node.role != "host"], signal.SIGHUP)

    def _ban(self, event: Event, banned: bool) -> None:
        holder = self.members[str(event.options["from"])]
        lift = [] if banned else ["--lift"]
        self._call("pki", "ban", str(event.options["member"]), "--net", str(holder), *lift)

    def _revoke(self, event: Event) -> None:
        """As the runbook says. A replica's folder holds only the signing key in use."""
        member, holder = str(event.options["member"]), self.members[str(event.options["from"])]
        copy = str(self.folder.parent / f"stolen-{event.at_s}")
        self._call("pki", "export", "replica", "--net", str(self.members[member]), "--out", copy)
        for line in self._call("pki", "digests", "--net", copy).splitlines():
            self._call("pki", "revoke", member, line.split()[0], "--net", str(holder))

    def _damage(self, replica: str) -> None:
        file = self.nodes[replica].data_dir / "store.log"
        data = bytearray(file.read_bytes())
        data[len(data) // 2] ^= 0xFF
        file.write_bytes(data)

    def _signal(self, nodes: list[str], number: signal.Signals) -> None:
        for node in nodes:
            pid = self.nodes[node].pid()
            # A stale pid file could name somebody else's process.
            if pid is None or str(self.folder) not in Path(f"/proc/{pid}/cmdline").read_text():
                raise RuntimeError(f"{node} is not running")
            os.kill(pid, number)

    def _command(self, *arguments: str) -> None:
        self._call("lab", *arguments, "--dir", str(self.folder))

    def _call(self, *arguments: str) -> str:
        command = [str(self.binary), *arguments]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise RuntimeError(f"{' '.join(command)}: {done.stderr[-500:]}")
        return done.stdout
