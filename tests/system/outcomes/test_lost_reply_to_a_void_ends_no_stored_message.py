"""A stored message is delivered although the reply to one of its gateway's own voids is lost.

It names two sites, each with a ledger of its own. The first answers POSTs with 429, so the sender voids the round there
in order to go on to the second. The ledger commits that void, but a proxy answers 502, up to four times.
Control: the void is answered.
"""

import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS
from harness.timing import Later
from harness.verdict import judge, need


class Ledger(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        site = self.server
        if self.headers["Idempotency-Key"].startswith("warm") or site.is_booked:
            self.reply(200, "acknowledged")
        elif self.headers["Tessa-Deadline"] <= site.voided:
            self.reply(200, "not_sent")
        elif site.is_busy:
            self.reply(429)
        else:
            site.is_booked = True
            self.reply(200, "acknowledged")

    def do_DELETE(self):
        site = self.server
        site.voids, site.voided = site.voids + 1, max(site.voided, self.headers["Tessa-Deadline"])
        if site.voids <= 4 and not CONTROL:
            self.reply(502)
        else:
            self.reply(200, "acknowledged" if site.is_booked else "not_sent")

    def reply(self, status, outcome=None):
        self.send_response(status)
        if outcome:
            self.send_header("Tessa-Outcome", outcome)
        self.send_header("Content-Length", "0")
        self.end_headers()


def start_site(name, is_busy):
    site = ThreadingHTTPServer(("127.0.0.1", port := next(PORTS)), Ledger)
    site.is_busy, site.is_booked, site.voided, site.voids = is_busy, False, "", 0
    Later(site.serve_forever)
    gateway = Gateway("bob", port, start=False)
    gateway.command += ["--ledger", name]
    gateway.start()
    return gateway


def test_lost_reply_to_a_void_ends_no_stored_message() -> None:
    start_network()
    alice, sites = Gateway("alice"), [start_site("north", True), start_site("south", False)]
    for site in sites:
        alice.warm(site)
    headers = {"Idempotency-Key": "statement", "Content-Length": "0"}
    reply = alice.ask("POST", alice.target(sites, deadline=time.time() + 86400, wait="0"), headers)
    need(reply.body.get("stored") or reply.status in (200, 503), f"the message was not taken: {reply}")
    reply = alice.ask("GET", "/v1/messages/statement?wait=60")
    judge(reply.outcome != "acknowledged", f"a day before its deadline: {reply}")
