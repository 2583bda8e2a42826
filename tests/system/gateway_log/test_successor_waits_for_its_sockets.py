"""UP-10: "a successor waits up to 2 minutes for the log to be free", but one with `--bind` exits at once.

It opens its socket before it waits, and the gateway that is stopping holds that to its end. Control: no `--bind`.
"""

import subprocess
import time

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge


def check():
    books = Application(lambda it: time.sleep(6) or 204)
    payer, payee = Gateway("alice"), Gateway("bob", books)
    payer.ask("POST", payer.target(payee, timeout=20, wait="0"), {"Idempotency-Key": "slow", "Content-Length": "0"})
    wait_for(lambda: books.got("slow"), 20, "the payment")
    last = payer.process
    payer.signal("TERM")
    time.sleep(3)
    at = payer.command.index("--bind")
    payer.launch(*(payer.command[:at] if CONTROL else payer.command), stdout=subprocess.PIPE, stderr=payer.log)
    last.wait(60)
    if payer.process.stdout.readline().strip() == payer.address:
        return False, "the successor waited, and took over"
    said = [it for it in payer.log.read_text().splitlines() if it.startswith("tessa:")]
    return True, f"the successor exited with {payer.wait()}: {said}"


def test_successor_waits_for_its_sockets() -> None:
    start_network()
    judge(*check())
