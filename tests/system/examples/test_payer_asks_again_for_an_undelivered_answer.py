"""An example's payer repeats a payment whose answer has not got through, as happens on a very busy machine.

A stand-in for the gateway gives the answer only with the third reply. Control: with the first.
"""

import json
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread
from types import SimpleNamespace

from examples.banks import LANGUAGES, payment_file, run_payer, settle
from harness.setting import CONTROL, PORTS
from harness.verdict import judge


def fault_of(language):
    requests, settled = [], SimpleNamespace()
    settle(settled)

    class Gateway(BaseHTTPRequestHandler):
        def do_GET(self):
            self.reply({"log": "0" * 32})

        def do_POST(self):
            requests.append((self.path, self.rfile.read(int(self.headers["Content-Length"]))))
            has_come = CONTROL or len(requests) == 3
            answer = {"body": settled.answer.decode()} if has_come else {"missing": "undelivered"}
            self.reply({"outcome": "acknowledged", "answer": answer})

        def reply(self, body):
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps(body, separators=(",", ":")).encode())

    gateway = SimpleNamespace(port=next(PORTS), address="1-1,127.0.0.1:1/0")
    Thread(target=HTTPServer(("127.0.0.1", gateway.port), Gateway).serve_forever, daemon=True).start()
    result = run_payer(language, gateway, gateway, payment_file(language))()
    has_held = result.code == 0 and "ACSC" in result.said and len(set(requests)) == 1
    return None if has_held else f"{language} exited {result.code} after {len(requests)} requests: {result.said}"


def test_payer_asks_again_for_an_undelivered_answer() -> None:
    faults = [said for language in LANGUAGES if (said := fault_of(language))]
    judge(bool(faults), "; ".join(faults) or "both payers got the answer")
