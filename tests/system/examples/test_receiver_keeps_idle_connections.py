"""A receiver keeps the connections that a burst has left idle. A payment that meets a closing one has no answer.

Control: there are 100, which the JDK's server keeps by default.
"""

from http.client import HTTPConnection, HTTPException

from examples.banks import Bank
from harness.gateways import start_network
from harness.setting import CONTROL
from harness.verdict import judge, need


def is_answered(connection):
    try:
        connection.request("GET", "/")
        connection.getresponse().read()
    except (OSError, HTTPException):
        return False
    return True


def test_java_receiver_keeps_idle_connections() -> None:
    start_network()
    bank = Bank("java")
    connections = [HTTPConnection("127.0.0.1", bank.port, timeout=60) for _ in range(100 if CONTROL else 300)]
    need(all(map(is_answered, connections)), "a new connection had no answer")
    dropped = sum(not is_answered(it) for it in connections)
    judge(bool(dropped), f"{dropped} of {len(connections)} were closed without notice")
