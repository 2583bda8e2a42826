"""An issuing authority has expired. It is in `--tls-client-ca` beside its root, as it must be for its list to count.

Control: the file has only the root.
"""

from harness.gateways import start_network
from harness.setting import CONTROL
from harness.tls import Certificate, Door
from harness.verdict import judge, need


def check():
    root = Certificate("root")
    issuing = Certificate("issuing", root, is_ca=True, seconds=-600)
    door = Door(root.pem + (b"" if CONTROL else issuing.pem + issuing.revoke()))
    need(door.can_pay(Certificate("good", root)), "a client of the root could not pay")
    pays = door.can_pay(Certificate("client", issuing))
    return pays, f"a client of the expired authority {'pays' if pays else 'is refused'}"


def test_clients_of_an_expired_authority_are_refused() -> None:
    start_network()
    judge(*check())
