"""Files sent with `tessa send` to `tessa recv`. Both get killed now and then."""

import hashlib
import random
import re
import subprocess
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path

from audit.clients.base import Bench, exits, socket_of
from audit.record import Delivery, Exit, Fault, Message

_OUTCOMES = {"acknowledged": "ack", "not sent": "refuse", "outcome unknown": "unknown"}
_SIZES = {16: 20, 256: 40, 1232: 10, 2425: 20, 70_000: 9, 1_000_000: 1, 16 << 20: 0.1}


class Receiver:
    """A `tessa recv` that keeps its address across restarts."""

    def __init__(self, bench: Bench, network: str) -> None:
        self._bench, self._network = bench, network
        self.name, self.address = f"{network}/recv", ""
        self._start()

    def run(self, rng: random.Random) -> None:
        """Kills and restarts it, or stops it for longer than a deadline, until the run ends."""
        while not self._bench.stop.wait(rng.uniform(20, 200)):
            if rng.random() < 0.5:
                self._bench.pause(self.name, rng.choice([3, 9]))
                continue
            start = time.time()
            self.close()
            time.sleep(rng.choice([0, 0.5, 3]))
            self._start()
            self._bench.recorder.add(Fault("kill", start, start, time.time(), nodes=[self.name]))

    def close(self) -> None:
        process = self._bench.processes[self.name]
        process.kill()
        process.wait()
        self._reader.join()
        for file in self._inbox.glob("[0-9]*"):
            self._collect(file)

    def _start(self) -> None:
        self._inbox = Path(tempfile.mkdtemp(prefix="inbox-", dir=self._bench.folder))
        bind = ["--bind", socket_of(self.address)] if self.address else []
        arguments = ["recv", "--out", str(self._inbox), *bind]
        self.address = self._bench.serve(self.name, self._network, *arguments)
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def _read(self) -> None:
        for line in self._bench.processes[self.name].stdout or []:
            self._collect(Path(line.split()[-1]))

    def _collect(self, file: Path) -> None:
        """Its name is the time of its arrival, which cannot precede the kernel's of its write."""
        handed = max(int(file.name) / 1e9, file.stat().st_mtime)
        digest = _digest(file.read_bytes())
        self._bench.recorder.add(Delivery(digest, self.name, time.time(), handed))
        file.unlink()


def send_batches(bench: Bench, receivers: list[Receiver], rng: random.Random) -> None:
    """Starts one `tessa send` after another, each from a random network."""
    while not bench.stop.wait(0.5):
        with tempfile.TemporaryDirectory(dir=bench.folder) as outbox:
            files = []
            for size in rng.choices(list(_SIZES), list(_SIZES.values()), k=rng.randint(1, 12)):
                content = rng.randbytes(size)
                files.append(Path(outbox) / _digest(content))
                files[-1].write_bytes(content)
            network, receiver = rng.choice(bench.topology.networks), rng.choice(receivers)
            _send(bench, network, receiver, files, kill=rng.random() < 0.05)


def _send(bench: Bench, network: str, receiver: Receiver, files: list[Path], kill: bool) -> None:
    start = time.time()
    arguments = ["send", receiver.address, *map(str, files), *bench.policy(network)]
    messages = {
        file.name: Message(file.name, f"{network}/send", receiver.name, start, start, "silent")
        for file in files
    }
    for file in files:
        messages[file.name].size = size = file.stat().st_size
        messages[file.name].timeout_s += size >> 20
    with bench.spawn(network, *arguments, errors=subprocess.STDOUT) as process:
        if kill:
            threading.Timer(0.3, process.kill).start()
        for line in process.stdout or []:
            if told := re.search(rf"(\w{{32}}): ({'|'.join(_OUTCOMES)})(.*)", line):
                message = messages[told[1]]
                message.start, message.end = start, (start := time.time())
                message.outcome = _OUTCOMES[told[2]]
                message.paths = [path for path in map(exits, told[3].split(";")) if path]
                message.remark = "" if message.outcome == "ack" else told[3]
                if after := re.search(r"after (\S+Z)", told[3]):
                    message.ask_after = datetime.fromisoformat(after[1]).timestamp()
    if not kill:
        outcomes = [message.outcome for message in messages.values()]
        bench.recorder.add(Exit(time.time(), process.returncode, outcomes))
    for message in messages.values():
        if message.outcome == "silent" and kill:
            message.outcome = "killed"
        if process.returncode == 0 and message.outcome not in ("ack", "killed"):
            message.outcome, message.remark = "silent", "exit 0 without an acknowledgement"
        bench.recorder.add(message)


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:32]
