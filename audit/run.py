"""One run on this machine: starts a lab, loads it, breaks it, and records."""

import random
import signal
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path

from audit import machine
from audit.clients import alarms, checkup, grants, messages, paths, revocation, severed, tunnel
from audit.clients.base import Bench
from audit.clients.lookups import Prober
from audit.clients.payments import Payments
from audit.lab import Lab
from audit.load import Load
from audit.record import Recorder, Trouble
from audit.schedule import Event
from audit.workspace import Choices, Workspace

_OLD_KEYS = 3
"""So many hosts keep their old key at each change of keys."""


def run(binary: Path, workspace: Workspace, choices: Choices) -> None:
    topology, events = workspace.draw(choices, scripted=False)
    lab = Lab(binary, workspace.scenario, workspace.lab)
    canaries = machine.start_canaries(workspace.folder, [n.pid_file for n in lab.nodes.values()])
    bench = Bench(lab, topology, Recorder(workspace.record), workspace.folder)
    load = None
    try:
        if choices.no_wait:
            lab.stop_batching()
        load = Load(binary, workspace)
        bench.processes["lab/load"] = load.process
        _Play(bench, random.Random(choices.seed)).play(events, choices.duration_s)
        try:
            load.finish()
        except RuntimeError as error:
            bench.recorder.add(Trouble(time.time(), str(error)))
    finally:
        bench.stop.set()
        if load:
            load.abort()
        for process in [*bench.processes.values(), *bench.visitors, *canaries]:
            process.terminate()
            process.send_signal(signal.SIGCONT)
        lab.down()
    for log in [node.log for node in lab.nodes.values()] + list(workspace.folder.glob("*.log")):
        if log.exists() and "panicked" in log.read_text(errors="replace"):
            bench.recorder.add(Trouble(time.time(), f"a panic in {log}"))


class _Play:
    def __init__(self, bench: Bench, rng: random.Random) -> None:
        self._bench, self._rng = bench, rng
        self._threads: list[threading.Thread] = []
        self._prober = Prober(bench)

    def play(self, events: list[Event], duration_s: float) -> None:
        start = time.time()
        closers = self._start_clients()
        # The lab's hosts end on time, even if the check-up does not.
        ends = start + duration_s + checkup.SETTLE_S + checkup.TAKES_S
        self._background(partial(self._sample_memory, ends - 1))
        for event in [event for event in events if event.options.get("new_keys")] * _OLD_KEYS:
            rng = random.Random(self._rng.getrandbits(64))
            due = start + event.at_s
            self._background(partial(revocation.keep_old_key, self._bench, event, due, rng))
        for event in events:
            time.sleep(max(0, start + event.at_s - time.time()))
            self._prober.watch(event)
            self._background(partial(self._inject, event))
            for node in event.nodes if event.do == "skew_clock" else []:
                self._background(partial(alarms.watch, self._bench, node, event.for_s))
        time.sleep(max(0, start + duration_s + checkup.SETTLE_S - time.time()))
        checkup.examine(self._bench, self._prober, self._rng)
        self._bench.stop.set()
        for thread in self._threads:
            thread.join()
        for close in closers:
            close()

    def _start_clients(self) -> list[Callable[[], None]]:
        """Returns what to call once they have all ended."""
        bench, topology = self._bench, self._bench.topology
        bench.write_policies()
        for network in self._rng.sample(topology.networks, len(topology.networks) // 2):
            grants.make_host(bench, network)
        self._background(partial(grants.renew, bench))
        receivers = [messages.Receiver(bench, n) for n in self._rng.sample(topology.networks, 6)]
        source, destination = self._rng.choice(topology.pairs_abroad())
        clients: list[Callable[[random.Random], None]] = [receiver.run for receiver in receivers]
        clients += [partial(messages.send_batches, bench, receivers)] * 3
        clients += [self._prober.run] * 5
        clients += [partial(paths.list_paths, bench)]
        clients += [partial(tunnel.transfer, bench, source, destination)]
        clients += [partial(severed.cut_streams, bench), partial(revocation.revoke_hosts, bench)]
        clients += [partial(revocation.outlive_grants, bench)]
        payments = Payments(bench, self._rng)
        clients += payments.clients()
        for client in clients:
            self._background(partial(client, random.Random(self._rng.getrandbits(64))))
        return [*(receiver.close for receiver in receivers), payments.close]

    def _inject(self, event: Event) -> None:
        self._bench.recorder.add(self._bench.lab.play(event))

    def _sample_memory(self, until: float) -> None:
        bench = self._bench
        while not bench.stop.wait(10) and time.time() < until:
            pids = {name: node.pid() for name, node in bench.lab.nodes.items()}
            pids |= {name: process.pid for name, process in list(bench.processes.items())}
            for name, pid in pids.items():
                bench.recorder.add(machine.sample(name, pid or 0))

    def _background(self, work: Callable[[], None]) -> None:
        def guarded() -> None:
            try:
                work()
            except Exception:  # Whatever stops a client must fail the run.
                self._bench.recorder.add(Trouble(time.time(), traceback.format_exc()))

        self._threads.append(threading.Thread(target=guarded, daemon=True))
        self._threads[-1].start()
