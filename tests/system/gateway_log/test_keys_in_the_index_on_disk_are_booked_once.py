"""Millions of keys are paid in batches, so that both gateways write their index to the disk, and each is booked once.

Each gateway loses its power the first time that it is seen writing a run, and again as it merges some. The application
has no ledger, and books whatever comes. Then the keys are repeated: at their payer, and through another, which leaves
it to the receiver's index. That is done again with the index damaged, and with none. KEYS (2,400,000) is their number;
9,000,000 make a merge, in 16 GB of memory. Control: no power cut or damage.
"""

import http.client
import json
import mmap
import multiprocessing
import os
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness.disks import Volume
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS
from harness.timing import Later
from harness.verdict import judge_faults, need, say

KEYS, BATCH, AT_ONCE = int(os.environ.get("KEYS", "2400000")), 200, 4
OUTCOMES = [None, "unknown", "not_sent", "acknowledged"]


def serve(port, booked):
    class Books(BaseHTTPRequestHandler):
        protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", 1 << 16, True

        def do_POST(self):
            text = self.rfile.read(int(self.headers["Content-Length"]))
            requests = json.loads(text)["requests"]
            for it in requests:
                booked[int(it["headers"]["idempotency-key"])] += 1
            self.answer(json.dumps({"responses": [{"id": it["id"], "status": 200} for it in requests]}).encode())

        def do_OPTIONS(self):
            self.answer(b"")

        def answer(self, text):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(text), text))

    class Server(ThreadingHTTPServer):
        request_queue_size = 4096

        def handle_error(self, *_):
            """A gateway has lost its power."""

    Server(("127.0.0.1", port), Books).serve_forever()


def post(payer, payee, keys, body, timeout):
    """Each key with its status and outcome. It repeats a batch that gets no reply."""
    head = {"query": f"to={payee.address}&timeout={timeout}", "body": body}
    part = json.dumps(head | {"headers": payer.log_header() | {"Idempotency-Key": "%d"}})
    text = '{"requests":[%s]}' % ",".join(part % it for it in keys)
    while True:
        with suppress(OSError, http.client.HTTPException):
            with closing(http.client.HTTPConnection("127.0.0.1", payer.port, timeout=90)) as connection:
                connection.request("POST", "/v1/batch", text)
                responses = json.load(connection.getresponse()).get("responses")
            if responses:
                return [(key, it["status"], it["body"].get("outcome")) for key, it in zip(keys, responses, strict=True)]
        time.sleep(0.2)


def post_all(payer, payee, keys, body="pay", timeout=20):
    with ThreadPoolExecutor(AT_ONCE) as pool:
        for first in range(0, len(keys), 1000 * BATCH):
            batches = [keys[at : at + BATCH] for at in range(first, min(len(keys), first + 1000 * BATCH), BATCH)]
            for each in pool.map(lambda it: post(payer, payee, it, body, timeout), batches):
                yield from each


class Machine(Gateway):
    def __init__(self, member, application=None):
        self.volume, self.cuts = Volume(200 + KEYS // 1000), []
        self.state = self.volume.path / "state"
        super().__init__(member, application, state=self.state, batches=True)

    def restart(self, change=lambda: None):
        self.kill()
        self.volume.cut_power()
        change()
        began = time.monotonic()
        self.start()
        say(f"{self.member} started in {time.monotonic() - began:.1f} s, with {[it.name for it in self.runs()]}")

    def lose_power_amid_a_draft(self):
        for draft in {"spill.new", "merge.new"} - set(self.cuts):
            if (self.state / draft).exists():
                self.cuts.append(draft)
                self.restart()

    def runs(self):
        return sorted(self.state.glob("*.index"))

    def damage(self):
        for run in self.runs():
            with run.open("r+b") as file:
                file.seek(run.stat().st_size // 3)
                file.write(b"\xff" * 1_000_000)


@pytest.mark.full_only
@pytest.mark.large_buffers
def test_keys_in_the_index_on_disk_are_booked_once() -> None:
    start_network()
    port, booked, told, faults = next(PORTS), mmap.mmap(-1, KEYS), bytearray(KEYS), Counter()
    multiprocessing.Process(target=serve, args=(port, booked), daemon=True).start()
    payer, payee = machines = Machine("alice"), Machine("bob", port)

    def pay():
        for key, _, outcome in post_all(payer, payee, range(KEYS)):
            told[key] = OUTCOMES.index(outcome)

    paying = Later(pay)
    while paying.is_alive():
        time.sleep(0.005)
        for it in machines * (not CONTROL):
            it.lose_power_amid_a_draft()
    paying.result()
    say(f"told: { {OUTCOMES[it]: count for it, count in Counter(told).items()} }; cuts: {payer.cuts}, {payee.cuts}")
    need(all(it.runs() and (it.cuts or CONTROL) for it in machines), "no run was written, or no draft seen")
    paid = [key for key in range(KEYS) if OUTCOMES[told[key]] == "acknowledged"]
    need(len(paid) > KEYS * 0.9, f"only {len(paid)} keys were paid")
    faults["acknowledged, but not booked"] = sum(not booked[key] for key in paid)
    faults["booked, but not_sent"] = sum(OUTCOMES[it] == "not_sent" and booked[key] for key, it in enumerate(told))

    def repeat(step, keys, timeout=20, refusals=()):
        """The payer must answer by itself, so the receiver is paused meanwhile."""
        for who, body, expected in (payer, "other", 422), (payer, "pay", 200), (Gateway("alice"), "pay", 200):
            payee.signal("STOP" if who is payer else "CONT")
            statuses = Counter(status for _, status, _ in post_all(who, payee, keys, body, timeout))
            say(f"{step}: {dict(statuses)}")
            faults.update({f"{step}, {it} for {expected}": statuses[it] for it in {*statuses} - {expected, *refusals}})

    repeat("as they ran", paid[::10])
    for it in machines * (not CONTROL):
        it.restart(it.damage)
    # A receiver that cannot read a key declines it. That try is `not_sent`, which speaks only for the new payer's log.
    repeat("with damaged runs", paid[1::500], 3, [503, 507] * (not CONTROL))
    for it in machines:
        it.restart(lambda: [run.unlink() for run in it.runs()])
    repeat("with new runs", paid[1::50])
    faults["booked twice"] = len(re.findall(rb"[^\x00\x01]", booked[:]))
    judge_faults([f"{what}: {count}" for what, count in (+faults).items()], f"{len(paid)} keys were booked once each")
