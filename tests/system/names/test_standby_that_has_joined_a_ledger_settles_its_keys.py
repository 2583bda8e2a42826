"""A payment stays unknown while a sound instance of its ledger is in its `to`, and a DELETE cannot end that.

Two instances get `--ledger` in a rolling restart, during which the second is paid once. Later the first dies for good
as a payment sets off. Control: both have had the ledger from the start.
"""

import time
from urllib.parse import quote

from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, need
from names.ledgers import Door, Ledger


def check():
    ledger, keys = Ledger(), (f"key-{n}" for n in range(10_000))
    alice, both = Gateway("alice"), [Gateway("bob", Door(ledger), ledger=CONTROL) for _ in range(2)]

    def goes_to(instance):
        paid = wait_for(lambda: alice.post(both, next(keys)).body.get("to") == instance.address, 20)
        need(paid, "an instance that runs should be paid")

    for one, other in both, both[::-1]:
        one.stop()
        goes_to(other)
        one.command += ["--ledger", "books"] * (not CONTROL)
        one.start()
    time.sleep(10)
    goes_to(both[0])
    both[0].kill()
    reply = alice.post(both, "payment", timeout=10)
    goes_to(both[1])
    path = f"/v1/messages/payment?wait=20&to={quote(both[1].address)}"
    void = alice.ask("DELETE", path, {"Tessa-Log": alice.log_id()})
    return reply.outcome != "acknowledged", f"the POST: {reply}; a DELETE that names the second instance: {void}"


def test_standby_that_has_joined_a_ledger_settles_its_keys() -> None:
    start_network()
    judge(*check())
