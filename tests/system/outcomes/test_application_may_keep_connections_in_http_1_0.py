"""The application answers in HTTP/1.0 with `Connection: keep-alive`, as Python's `http.server` does if told to.

From the second request on, hyper then adds a header of its own. The gateway has counted the request's bytes without
it, so it holds that the application "did not take the body". Booked payments are `unknown` until an operator comes.
Control: the application answers in HTTP/1.1.
"""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.gateways import Gateway, logged, start_network
from harness.setting import CONTROL, PORTS, WORK
from harness.timing import Later, tally
from harness.verdict import judge

booked = []


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1" if CONTROL else "HTTP/1.0"

    def do_POST(self):
        booked.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response_only(200)
        self.send_header("Content-Length", "0")
        self.send_header("Connection", "keep-alive")
        self.end_headers()


def check():
    server = ThreadingHTTPServer(("127.0.0.1", port := next(PORTS)), Handler)
    server.handle_error = lambda *_: None
    Later(server.serve_forever)
    alice, bob = Gateway("alice"), Gateway("bob", port, state=WORK / "log")
    alice.warm(bob)
    keys = [f"key-{it}" for it in range(6)]
    for key in keys:
        alice.post(bob, key, timeout=2)
    outcomes = [alice.outcome(key, 2) for key in keys]
    reasons = {it["reason"] for it in logged(WORK / "log")} - {None}
    words = f"{booked.count(b'pay 100') - 1} were taken whole and answered with 200: {tally(outcomes)} {reasons or ''}"
    return set(outcomes) != {"acknowledged"}, words


def test_application_may_keep_connections_in_http_1_0() -> None:
    start_network()
    judge(*check())
