"""What all clients share."""

import contextlib
import json
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from audit.lab import Lab
from audit.record import Fault, Recorder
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
    visitors: list[subprocess.Popen[str]] = field(default_factory=list)
    """Processes that a client starts for one trial, and ends itself."""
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
        """Runs in the network's folder, unless the arguments name another."""
        folder = self.hosts.get(network, self.lab.members[network])
        command = [str(self.lab.binary), *arguments]
        command += [] if "--net" in arguments else ["--net", str(folder)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True)

    def serve(self, name: str, network: str, *arguments: str) -> str:
        """Starts a process that stays, and returns the first line that it prints."""
        self.processes[name] = self._logged(network, *arguments)
        return next_line(self.processes[name])

    @contextlib.contextmanager
    def visit(self, network: str, *arguments: str) -> Iterator[subprocess.Popen[str]]:
        with self._logged(network, *arguments) as process:
            self.visitors.append(process)
            try:
                yield process
            finally:
                process.kill()

    def pause(self, name: str, for_s: float) -> None:
        start = time.time()
        self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(for_s)
        self.processes[name].send_signal(signal.SIGCONT)
        self.recorder.add(Fault("pause", start, start, time.time(), nodes=[name]))

    def _logged(self, network: str, *arguments: str) -> subprocess.Popen[str]:
        with (self.folder / "clients.log").open("a") as log:
            return self.spawn(network, *arguments, errors=log.fileno())

    def _policy_file(self, network: str) -> Path:
        return self.folder / f"policy-{network}.json"


def next_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout
    line: str = process.stdout.readline()
    if not line:
        raise RuntimeError(f"{process.args!r} did not start; see clients.log")
    return line.strip()


def socket_of(address: str) -> str:
    """The part of a Tessa address that `--bind` takes."""
    return re.split("[,/]", address)[1]


def exits(path: str) -> list[str]:
    """The link ends by which a printed path leaves its networks."""
    return [f"{hop}#{egress}" for hop, egress in re.findall(r"(\d+-[0-9a-f:]+) (\d+)>", path)]
