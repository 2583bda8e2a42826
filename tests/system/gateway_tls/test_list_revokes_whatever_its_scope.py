"""An authority now publishes its list at another URL than the one in a client's certificate, and revokes that client.

The gateway takes the list with no complaint, but never looks the client up in it. Refusing the file would be right too.
Control: the URL is the same, and is the second of the certificate's two. Nothing fetches either.
"""

from harness.gateways import start_network
from harness.setting import CONTROL
from harness.tls import Certificate, Door
from harness.verdict import judge, need


def check():
    root, old, new = Certificate("root"), "http://pki.bank.example/ca.crl", "http://crl.bank.example/ca.crl"
    client = Certificate("teller", root, lists=["ldap://bank.example/ca", old])
    door = Door(root.pem)
    need(door.can_pay(client), "the client could not pay at first")
    said = door.reload(root.pem + root.revoke(client, published_at=old if CONTROL else new))
    if "reloaded" not in said:
        return False, f"the file is refused: {said}"
    pays = door.can_pay(client)
    return pays, f"the list was taken, and the client that it names {'still pays' if pays else 'is refused'}"


def test_list_revokes_whatever_its_scope() -> None:
    start_network()
    judge(*check())
