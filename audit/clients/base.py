"""What all clients share."""

import json
import subprocess
import threading
from dataclasses import dataclass, field
from pathlib import Path

from audit.lab import Lab
from audit.record import Recorder
from audit.topology import Topology


@dataclass
class Bench:
    """The lab, the record, and the clients' long-lived processes."""

    lab: Lab
    topology: Topology
    recorder: Recorder
    folder: Path
    stop: threading.Event = field(default_factory=threading.Event)
    processes: dict[str, subprocess.Popen[str]] = field(default_factory=dict)
    hosts: dict[str, Path] = field(default_factory=dict)
    """The folders of the networks whose clients have a key of their own, and not the member's."""

    def write_policies(self) -> None:
        for network in self.topology.denied:
            self._policy_file(network).write_text(json.dumps({"acl": self.topology.acl(network)}))

    def policy(self, network: str) -> list[str]:
        """The option that holds a client to its network's policy, if there is one."""
        if network not in self.topology.denied:
            return []
        return ["--policy", str(self._policy_file(network))]

    def call(self, folder: Path, *arguments: str) -> str:
        """Runs a command on a folder, and returns what it printed if it failed."""
        command = [str(self.lab.binary), *arguments, "--net", str(folder)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return f"exit {done.returncode}: {done.stdout}{done.stderr}" if done.returncode else ""

    def spawn(self, network: str, *arguments: str, errors: int) -> subprocess.Popen[str]:
        folder = self.hosts.get(network, self.lab.members[network])
        command = [str(self.lab.binary), *arguments, "--net", str(folder)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True)

    def serve(self, name: str, network: str, *arguments: str) -> str:
        """Starts a process that stays, and returns the first line that it prints."""
        with (self.folder / "clients.log").open("a") as log:
            process = self.spawn(network, *arguments, errors=log.fileno())
        self.processes[name] = process
        assert process.stdout
        line: str = process.stdout.readline()
        if not line:
            raise RuntimeError(f"{name} did not start; see clients.log")
        return line.strip()

    def _policy_file(self, network: str) -> Path:
        return self.folder / f"policy-{network}.json"
