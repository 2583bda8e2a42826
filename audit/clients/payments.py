"""Payments from two gateways to a receiver with two instances, which stop, crash and pause."""

import contextlib
import json
import random
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from audit.clients import gateway
from audit.clients.base import Bench, exits, next_line, socket_of
from audit.record import Asked, Booking, Fault, Logged, Payment, Trouble

_SIZES = {0: 2, 256: 40, 2425: 50, 70_000: 7, 1_000_000: 0.5}
_CONDUCT = {"book": 91, "reject": 3, "fail": 4, "dawdle": 2}
_TIMEOUTS_S = {0.2: 1, 1: 1, 3: 2, 5: 6}
_AFTERWARDS = {"nothing": 8, "repeat": 1, "void": 1}
_PAYERS = 3
_SETTLE_S = 20
_STOP_S = 30


class _Gateway:
    """Keeps its address and its log across restarts, and has a follower of that log."""

    def __init__(self, bench: Bench, network: str, number: int, options: list[str]) -> None:
        self._bench, self._network, self._options = bench, network, options
        self.name, self.address, self.listen = f"{network}/gateway-{number}", "", ""
        self._file = bench.folder / f"gateway-{number}.audit"
        self._state = bench.folder / f"gateway-{number}.state"
        self._start()
        self._follower = self._follow()
        self.keys: list[str] = []

    def harm(self, kinds: list[str], rng: random.Random) -> None:
        while not self._bench.stop.wait(rng.uniform(15, 60)):
            start, do = time.time(), rng.choice(kinds)
            if do == "pause":
                self._bench.pause(self.name, rng.choice([1, 3, 9]))
            elif do == "follower":
                self._kill_follower()
                self._follower = self._follow()
            else:
                self._end(planned=do == "stop")
                time.sleep(rng.choice([0, 0.5, 3]))
                self._start()
                self._bench.recorder.add(Fault(do, start, start, time.time(), nodes=[self.name]))

    def close(self) -> None:
        self._end(planned=True)
        self._kill_follower()
        self._follow(until_now=True).wait()
        texts = [(subprocess.check_output(self._audit(), text=True), False)]
        texts += [(self._file.read_text(), True)]
        keys = "id", "direction", "key", "digest", "bytes", "outcome", "networks"
        for text, is_copy in texts:
            for line in map(json.loads, text.splitlines()):
                logged = Logged(self.name, *(line.get(key) for key in keys))
                is_for_good = line["deadline"].startswith("9999")
                self._bench.recorder.add(replace(logged, is_copy=is_copy, is_for_good=is_for_good))

    def _kill_follower(self) -> None:
        self._follower.kill()
        if self._follower.wait() != -signal.SIGKILL:
            self._bench.recorder.add(Trouble(time.time(), f"the follower of {self.name} had ended"))

    def _audit(self) -> list[str]:
        return [str(self._bench.lab.binary), "gateway", "audit", "--state", str(self._state)]

    def _follow(self, until_now: bool = False) -> "subprocess.Popen[bytes]":
        """Goes on after the file's last whole line."""
        with self._file.open("ab") as file:
            *lines, torn = self._file.read_bytes().split(b"\n")
            file.truncate(file.tell() - len(torn))
            after = json.loads(lines[-1])["position"] if lines else "start"
            options = ["--after", after] + ([] if until_now else ["--follow"])
            return subprocess.Popen(self._audit() + options, stdout=file)

    def _start(self) -> None:
        arguments = ["gateway", "--listen", "127.0.0.1:0", "--state", str(self._state)]
        arguments += ["--bind", socket_of(self.address)] if self.address else ["--new-log"]
        self.address = self._bench.serve(self.name, self._network, *arguments, *self._options)
        listen = next_line(self._bench.processes[self.name])
        # New payments begin with the newest id, so it is known before they can be made.
        self.log = gateway.log_header(listen)
        self.listen = listen

    def _end(self, planned: bool) -> None:
        process = self._bench.processes[self.name]
        process.send_signal(signal.SIGTERM if planned else signal.SIGKILL)
        # Its port is free from now on, and may become anybody's.
        self.listen = ""
        if process.wait(_STOP_S) != 0 and planned:
            self._bench.recorder.add(Trouble(time.time(), f"{self.name} stopped with an error"))


class Payments:
    """One gateway on each side is never restarted, so that its memory can be watched."""

    def __init__(self, bench: Bench, rng: random.Random) -> None:
        self._bench, self._stack = bench, contextlib.ExitStack()
        source, destination = rng.choice(bench.topology.pairs_abroad())
        url = self._stack.enter_context(gateway.application(self._book))
        self._senders = [_Gateway(bench, source, n, bench.policy(source)) for n in (1, 2)]
        self._instances = [
            _Gateway(bench, destination, n, ["--deliver-to", f"{url}{destination}/gateway-{n}"])
            for n in (3, 4)
        ]
        self._names = {g.address: g.name for g in self._senders + self._instances}

    def clients(self) -> list[Callable[[random.Random], None]]:
        clients: list[Callable[[random.Random], None]] = []
        for mortal, lasting in (self._senders, self._instances):
            clients += [partial(mortal.harm, ["kill", "stop", "stop", "pause", "follower"])]
            clients += [partial(lasting.harm, ["pause", "follower", "follower", "follower"])]
        return clients + [partial(self._pay, sender) for sender in self._senders] * _PAYERS

    def close(self) -> None:
        # Some keys wait for an operator, so all share one time.
        ends = time.time() + _SETTLE_S
        for sender in self._senders:
            for key in sender.keys:
                target = f"/v1/messages/{key}?wait={max(0, ends - time.time()):.1f}"
                self._note(key, "last", gateway.ask(sender.listen, "GET", target, sender.log))
        for each in self._senders + self._instances:
            each.close()
        self._stack.close()

    def _note(self, key: str, how: str, reply: tuple[int, dict[str, Any]]) -> None:
        if reply[0]:
            outcome = reply[1].get("outcome", "refused")
            self._bench.recorder.add(Asked(key, how, outcome, time.time()))

    def _book(self, booking: Booking) -> None:
        self._bench.recorder.add(replace(booking, sender=self._names.get(booking.sender, "")))

    def _pay(self, sender: _Gateway, rng: random.Random) -> None:
        while not self._bench.stop.wait(0.2):
            if not (listen := sender.listen):
                continue
            body = rng.randbytes(rng.choices(list(_SIZES), list(_SIZES.values()))[0])
            conduct = rng.choices(list(_CONDUCT), list(_CONDUCT.values()))[0]
            timeout_s = rng.choices(list(_TIMEOUTS_S), list(_TIMEOUTS_S.values()))[0]
            instances = rng.sample(self._instances, rng.randint(1, 2))
            key, names = rng.randbytes(12).hex(), [instance.name for instance in instances]
            query = [("to", instance.address) for instance in instances]
            query += [("timeout", str(timeout_s))]
            query += [("protected", "true")] if rng.random() < 0.2 else []
            log = sender.log
            headers = {"Content-Type": f"audit/{conduct}", "Idempotency-Key": key} | log
            sender.keys.append(key)
            digest, start = gateway.digest(body), time.time()
            payment = Payment(key, digest, len(body), sender.name, names, timeout_s, conduct, start)
            payment.status, reply = gateway.post(listen, body, headers, query)
            payment.end, payment.outcome = time.time(), reply.get("outcome", "silent")
            if payment.status and "outcome" not in reply:
                payment.outcome = "refused"
            payment.reason = reply.get("reason") or ""
            payment.to = self._names.get(reply.get("to") or "", "")
            payment.paths = [exits(path) for path in reply.get("paths") or []]
            payment.networks = reply.get("networks") or []
            if reply.get("deadline"):
                payment.deadline = gateway.seconds(reply["deadline"])
            self._bench.recorder.add(payment)
            how = rng.choices(list(_AFTERWARDS), list(_AFTERWARDS.values()))[0]
            # The repeat of a request that was never recorded would be the payment itself.
            if how == "repeat" and "outcome" in reply:
                self._note(key, how, gateway.post(listen, body, headers, query))
            elif how == "void":
                target = f"/v1/messages/{key}?wait=1"
                self._note(key, how, gateway.ask(listen, "DELETE", target, log))
