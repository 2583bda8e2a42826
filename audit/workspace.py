"""A run's folder: what was drawn from the seed, and what was recorded."""

import base64
import itertools
import json
import random
from dataclasses import asdict, dataclass
from pathlib import Path

from audit import history, record, schedule, topology
from audit.clients import checkup
from audit.lab import member_folders
from audit.rules.case import Case
from audit.schedule import Event
from audit.scion.header import forwarding_key
from audit.topology import Topology


@dataclass
class Choices:
    """What the command line says about a run."""

    seed: int
    duration_s: float
    surge: float | None
    rich: bool
    heavy: int
    no_wait: bool


@dataclass
class Workspace:
    folder: Path

    @property
    def scenario(self) -> Path:
        return self.folder / "scenario.yaml"

    @property
    def epilogue(self) -> Path:
        return self.folder / "epilogue.yaml"

    @property
    def lab(self) -> Path:
        return self.folder / "lab"

    @property
    def raw_history(self) -> Path:
        return self.folder / "load.raw"

    @property
    def record(self) -> Path:
        return self.folder / "record.jsonl"

    def draw(self, choices: Choices, scripted: bool) -> tuple[Topology, list[Event]]:
        """Writes a new topology and scenario, and returns the events left to the caller.

        The scenario has all events if `scripted`. Otherwise it has those that the lab's own hosts
        take part in: it can keep their histories whole only if it does the killing.
        """
        self.folder.mkdir(parents=True)
        seed, duration_s, surge = choices.seed, choices.duration_s, choices.surge
        rng = random.Random(seed)
        network = topology.generate(rng, choices.rich)
        flows = schedule.flows(rng, network, choices.heavy)
        events = schedule.draw(rng, network, duration_s)
        events += [schedule.surge(duration_s / 2, surge)] if surge else []
        inside = [e for e in events if e.needs_hosts or (scripted and not e.needs_folders)]
        duration_s += 0 if scripted else checkup.SETTLE_S + checkup.TAKES_S
        network.save(self.folder / "topology.json")
        (self.folder / "network.topo").write_text(network.as_topo())
        (self.folder / "events.json").write_text(json.dumps([asdict(e) for e in inside]))
        self.scenario.write_text(schedule.scenario(network, seed, duration_s, inside, flows))
        self.epilogue.write_text(schedule.EPILOGUE)
        return network, [event for event in events if event not in inside]

    def case(self) -> Case:
        """Reads the record, the stalls, and every `*.history` in the folder."""
        events = [Event(**e) for e in json.loads((self.folder / "events.json").read_text())]
        members = member_folders(self.lab)
        trcs = {_der(file) for member in members.values() for file in member.glob("certs/*.trc")}
        entries = itertools.chain(
            *map(record.read, self.folder.glob("*.jsonl")),
            history.read(sorted(self.folder.glob("*.history")), events),
            (record.Trust("trc", trc.hex()) for trc in trcs),
        )
        keys = {network: forwarding_key(member) for network, member in members.items()}
        return Case(Topology.load(self.folder / "topology.json"), record.Record(entries), keys)


def _der(file: Path) -> bytes:
    data = file.read_bytes()
    if not data.startswith(b"-----"):
        return data
    return base64.b64decode(b"".join(line for line in data.splitlines() if b"-----" not in line))
