"""The same requests go to a lone gateway and to a follower, which pay a group by its name. Their replies are the same.

They have named clients, signatures, an order, the longest body, and bad input. There is no control.
"""

import http.client
import json
from contextlib import closing

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.groups import Group
from harness.setting import write
from harness.timing import wait
from harness.verdict import judge_faults
from names.named import NAME, publish, wait_until_known

CLIENTS = """
payments: {token_file: payments, pays: ["*@%s"], voids: true}
statements: {token_file: statements, pays: ["1-ff00:0:30"]}
desk: {token_file: desk, operates: true}
"""
SIGNED = {"Content-Type": "application/xml", "X-Jws-Signature": "e30..c2ln"}


def ask(gateway, client, method, path, key=None, body=None, headers={}):
    headers = {"Authorization": f"Bearer {client:-<16}", **headers, **({"Idempotency-Key": key} if key else {})}
    with closing(http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=60)) as connection:
        connection.request(method, path, body, headers)
        reply = connection.getresponse()
        return reply.status, json.load(reply)


def replies(gateway, prefix):
    wait("the name", lambda: ask(gateway, "desk", "GET", f"/v1/names/{NAME.address}")[0] == 200)
    log = {"Tessa-Log": ask(gateway, "desk", "GET", "/v1/log")[1]["log"]}
    pay, one, two = f"/v1/messages?to={NAME.address}&timeout=30", f"{prefix}-1", f"{prefix}-2"
    requests = [
        ("payments", "POST", pay, one, b"signed", log | SIGNED),
        ("payments", "POST", pay, one, b"signed", log | SIGNED),
        ("payments", "POST", pay, one, b"another", log | SIGNED),
        ("payments", "POST", pay + "&wait=soon", one, b"signed", log | SIGNED),
        ("payments", "POST", pay, one, b"signed", log | {"Content-Encoding": "gzip"}),
        ("payments", "POST", f"{pay}&after={one}", two, bytes(16 << 20), log),
        ("payments", "POST", pay, f"{prefix}-3", b"", {}),
        ("payments", "POST", pay, f"{prefix}-3", b"", log | {"Content-Encoding": "gzip"}),
        ("statements", "POST", pay, f"{prefix}-3", b"", log),
        ("statements", "POST", pay, one, b"signed", log | SIGNED),
        ("statements", "GET", f"/v1/messages/{one}", None, None, log),
        ("statements", "DELETE", f"/v1/messages/{prefix}-3", None, None, log),
        ("stranger", "GET", "/v1/log", None, None, {}),
        ("payments", "DELETE", f"/v1/messages/{prefix}-3", None, None, log),
        ("payments", "GET", f"/v1/messages/{prefix}-4", None, None, log),
        ("desk", "GET", f"/v1/messages/{two}", None, None, log),
        ("desk", "GET", "/v1/outcomes?after=0", None, None, log),
        ("desk", "PUT", "/v1/log", None, None, log),
    ]
    told = [ask(gateway, *it) for it in requests]
    fields = "outcome", "reason", "client", "name"
    return [
        (status, *map(it.get, fields), (it.get("answer") or {}).get("body"), len(it.get("outcomes", [])))
        for status, it in told
    ]


def answer(delivery):
    delivery.answer = b"booked"
    return 200


def test_any_seat_answers_as_a_lone_gateway() -> None:
    start_network()
    for client in "payments", "statements", "desk":
        write(client, f"{client:-<16}\n")
    options = "--clients", str(write("clients.yaml", CLIENTS % NAME.address.partition("@")[2]))
    books, lone = Application(answer), Gateway("carol", start=False)
    alice, bob = Group("alice", options=options).found(), Group("bob", books).found()
    lone.command += options
    lone.start()
    publish(bob.seats, bob.seats[0])
    for seat in bob.seats:
        wait_until_known(bob.seats, seat)

    alone, seated = replies(lone, "lone"), replies(alice.followers()[0], "seat")
    faults = [f"a lone gateway says {one}, and a seat {other}" for one, other in zip(alone, seated) if one != other]
    faults += [[it[0] for it in seated[:3]] != [200, 200, 422] and f"the first replies are {seated[:3]}"]
    signed = books.got("seat-1")
    got = signed and {name: signed.headers.get(name.lower()) for name in [*SIGNED, "Tessa-To"]}
    faults += [got != SIGNED | {"Tessa-To": NAME.address} and f"the application got {got}"]
    plain = tessa(f"send --net alice {bob.followers()[0].address} {write('plain', 'plain')}", check=False)
    bodies = [bytes(it.body[:6]) for it in books.deliveries]
    faults += [plain.returncode and f"a plain message: {plain.stdout}"]
    faults += [bodies != [b"signed", bytes(6)] * 2 + [b"plain"] and f"the application got {bodies}"]
    judge_faults(faults, f"both say {[it[0] for it in seated]}")
