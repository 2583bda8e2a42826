"""A key in doubt settles through an address at which its ledger or its log has arrived since.

bob's first gateway is killed for good as its application books a payment, which names both of bob's addresses.
"""

import time

from harness.applications import Application
from harness.firewall import drop, heal
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import Later, wait_for
from harness.verdict import judge


class Ledger(Application):
    """It has booked whatever it is asked about."""

    def reply(self, connection, status, body=b""):
        connection.sendall(b"HTTP/1.1 204 X\r\nTessa-Outcome: acknowledged\r\n\r\n")


def end(alice, second):
    alice.warm(second)
    reply = alice.ask("DELETE", f"/v1/messages/k?wait=30&to={second.address}", {"Tessa-Log": alice.log_id()})
    judge(reply.outcome != "acknowledged", f"a DELETE that names the working address gets {reply}")


def test_standby_joins_the_ledger_after_the_crash() -> None:
    """The standby lacks --ledger at first, and its operator adds that 8 s after the crash. Control: it has it all along."""
    start_network()
    bank = Ledger()
    first = Gateway("bob", bank.port, ledger=True, state=WORK / "first")
    second, alice = Gateway("bob", bank.port, ledger=CONTROL, state=WORK / "second"), Gateway("alice")
    alice.warm(first)
    bank.answer = lambda it: (it.key == "k" and first.kill(), 204)[1]
    Later(alice.post, [first, second], "k")
    wait_for(lambda: bank.has("k"), 10, "the payment")
    time.sleep(8)
    bank.answer = lambda it: 204
    second.stop()
    second.command += ["--ledger", "books"] * (not CONTROL)
    second.start()
    end(alice, second)


def test_log_moves_to_an_address_that_had_another() -> None:
    """No ledger. The first one's disk is started at the second's address. Control: alice never paid the second."""
    start_network()
    application = Application()
    first, second = (Gateway("bob", application, state=WORK / name) for name in ("first", "second"))
    alice = Gateway("alice")
    for it in [first] + [second] * (not CONTROL):
        alice.warm(it)
    application.answer = lambda it: (it.key == "k" and drop(f"udp sport {first.address.rsplit(':')[-1][:-2]}"), 204)[1]
    Later(alice.post, [first, second], "k")
    wait_for(lambda: application.has("k"), 10, "the payment")
    time.sleep(1)
    first.kill()
    heal()
    second.stop()
    first.command[first.command.index("--bind") + 1] = second.command[second.command.index("--bind") + 1]
    first.address = second.address
    first.start()
    end(alice, second)
