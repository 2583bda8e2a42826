"""A busy application answers 429 as soon as it has a request's head, and closes, as Python's `send_error` does.

The close on unread bytes is a reset. If the gateway's next write meets that first, it never reads the 429 that is in
its socket. The payment is then `unknown` until an operator settles it, in place of being offered again.
Control: the application reads the body before it answers so.
"""

from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.gateways import Gateway, logged, start_network
from harness.setting import CONTROL, PORTS, WORK
from harness.timing import Later, tally
from harness.verdict import judge

PAYMENTS, BODY = 24, bytes(6_000_000)
refused = set()


class Handler(BaseHTTPRequestHandler):
    """Refuses the first offer of each key."""

    def do_POST(self):
        is_first = (key := self.headers["Idempotency-Key"]) not in refused
        refused.add(key)
        if CONTROL or not is_first:
            self.rfile.read(int(self.headers["Content-Length"]))
        self.send_error(429 if is_first else 204)

    def log_message(self, *_):
        pass


def check():
    server = ThreadingHTTPServer(("127.0.0.1", port := next(PORTS)), Handler)
    server.handle_error = lambda *_: None
    Later(server.serve_forever)
    alice, bob = Gateway("alice"), Gateway("bob", port, state=WORK / "log")
    alice.warm(bob)
    with ThreadPoolExecutor(4) as pool:
        outcomes = list(pool.map(lambda it: alice.post(bob, f"key-{it}", BODY, timeout=8).outcome, range(PAYMENTS)))
    lost = [it["reason"] for it in logged(WORK / "log") if it["outcome"] == "unknown"]
    return lost, f"{tally(outcomes)}; waiting for the receiver's operator: {tally(lost) or 'none'}"


def test_early_refusal_is_read_behind_a_failed_write() -> None:
    start_network()
    judge(*check())
