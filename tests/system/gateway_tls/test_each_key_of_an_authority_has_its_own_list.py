"""An authority gets a new key under its old name. Both keys have clients, and each has a revocation list.

With both lists the file is refused. With one, every client of the other key is refused. So no file admits just the good ones.
Control: the new key has a new name.
"""

from harness.gateways import start_network
from harness.setting import CONTROL
from harness.tls import Certificate, Door
from harness.verdict import judge, need


def check():
    old, new = Certificate("bank"), Certificate("bank 2" if CONTROL else "bank")
    stolen = Certificate("stolen", old)
    clients = {"stolen": stolen, "old": Certificate("a", old), "new": Certificate("b", new)}
    door = Door(both := old.pem + new.pem)
    need(all(map(door.can_pay, clients.values())), "a client could not pay at first")
    seen = {}
    for name, lists in ("both lists", old.revoke(stolen) + new.revoke()), ("the old key's list", old.revoke(stolen)):
        door.reload(both + lists)
        seen[name] = [who for who, client in clients.items() if door.can_pay(client)]
    return any(it != ["old", "new"] for it in seen.values()), f"the clients that can pay: {seen}"


def test_each_key_of_an_authority_has_its_own_list() -> None:
    start_network()
    judge(*check())
