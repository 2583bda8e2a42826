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
    grpc: str | None

    def pid(self) -> int | None:
        try:
            return int(self.pid_file.read_text())
        except (OSError, ValueError):
            return None


def member_folders(folder: Path) -> dict[str, Path]:
    """Each network's folder in a lab or a plan, wherever that has been copied."""
    return {path.name.replace("_", ":"): path for path in (folder / "networks").iterdir()}


class Lab:
    """Starts a scenario's routers and replicas; `down` stops them."""

    def __init__(self, binary: Path, scenario: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self._command("up", str(scenario))
        listed = json.loads((folder / "lab.json").read_text())
        self.members = member_folders(folder)
        self.nodes = {
            n["name"]: Node(n["name"], n["role"], Path(n["pid_file"]), Path(n["log"]), n["grpc"])
            for n in listed["nodes"]
        }

    def down(self) -> None:
        self._command("down")

    def play(self, event: Event) -> Fault:
        """Plays an event, and returns once it is over."""
        start = time.time()
        if event.do == "drain":
            self._drain(event.link or "", True)
            certain = time.time()
            time.sleep(event.for_s)
            end = time.time()
            self._drain(event.link or "", False)
            return event.as_fault(start, certain, end)
        if not event.by_signal:
            self._command("fault", json.dumps(event.as_yaml()))
            certain = time.time()
            time.sleep(event.for_s)
            return event.as_fault(start, certain, max(certain, start + event.for_s))
        self._signal(event.nodes, signal.SIGKILL if event.do == "kill" else signal.SIGSTOP)
        certain = time.time()
        time.sleep(event.for_s)
        end = time.time()
        if event.do == "kill":
            for node in event.nodes:
                self._command("start", node)
        else:
            self._signal(event.nodes, signal.SIGCONT)
        return event.as_fault(start, certain, end)

    def _drain(self, end: str, drained: bool) -> None:
        """As the manual says: edit the settings, and reload."""
        network, _, interface = end.partition("#")
        file = self.members[network] / "tessa.json"
        settings = json.loads(file.read_text()) | {"drained": [int(interface)] if drained else []}
        file.with_suffix(".new").write_text(json.dumps(settings))
        file.with_suffix(".new").replace(file)
        ours = [node for node in self.nodes.values() if network_of(node.name) == network]
        self._signal([node.name for node in ours if node.role != "host"], signal.SIGHUP)

    def _signal(self, nodes: list[str], number: signal.Signals) -> None:
        for node in nodes:
            pid = self.nodes[node].pid()
            # A stale pid file could name somebody else's process.
            if pid is None or str(self.folder) not in Path(f"/proc/{pid}/cmdline").read_text():
                raise RuntimeError(f"{node} is not running")
            os.kill(pid, number)

    def _command(self, *arguments: str) -> None:
        command = [str(self.binary), "lab", *arguments, "--dir", str(self.folder)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise RuntimeError(f"{' '.join(command)}: {done.stderr[-500:]}")
