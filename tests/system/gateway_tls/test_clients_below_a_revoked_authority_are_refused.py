"""A root revokes the authority in the middle of three. The gateway's file holds the whole chain, and the root's list.

The gateway drops the revoked authority, but keeps the issuing one below it as an anchor, so its clients still pay.
Control: the root revokes an authority that issues to clients itself.
"""

from harness.gateways import start_network
from harness.setting import CONTROL
from harness.tls import Certificate, Door
from harness.verdict import judge, need


def check():
    root = Certificate("root")
    middle = Certificate("middle", root, is_ca=True)
    issuing = Certificate("issuing", middle, is_ca=True)
    client, other = Certificate("teller", middle if CONTROL else issuing), Certificate("other", root)
    door = Door(chain := root.pem + middle.pem + issuing.pem)
    need(door.can_pay(client), "the client could not pay at first")
    need("reloaded" in door.reload(chain + root.revoke(middle)), "the list was refused")
    need(door.can_pay(other), "a client that is not revoked cannot pay")
    pays = door.can_pay(client)
    return pays, f"a client below the revoked authority {'still pays' if pays else 'is refused'}"


def test_clients_below_a_revoked_authority_are_refused() -> None:
    start_network()
    judge(*check())
