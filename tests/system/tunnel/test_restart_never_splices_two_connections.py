"""A tunnel never splices two of the server's connections into one.

The serving end crashes and is restarted just after it has taken a new connection. Both ends send through SOUTH. For a
moment no receipt reaches ALICE, so she gets the server's first bytes but not the acknowledgement of her request to
open. The server gives each connection a text of its own. The client must get one connection's text whole, or a reset.
The control loses no packet.
"""

import itertools
import json
import threading
import time
from pathlib import Path

from harness.commands import run
from harness.lab import ALICE, NORTH, Network, avoiding
from harness.setting import CONTROL, write
from harness.tcp import dial, read_to_end, server
from harness.verdict import fault, held, unsure


def statement(number):
    return [f"statement {number}, page {page}\n".encode() for page in (1, 2, 3)]


def test_restart_never_splices_two_connections() -> None:
    numbers, greeted = itertools.count(1), threading.Event()

    def give_statement(connection):
        for page in statement(next(numbers)):
            connection.sendall(page)
            greeted.set()
            time.sleep(1)

    network, port = Network(), server(give_statement)
    policy = "--policy", write("bob.yaml", avoiding(NORTH))
    serve = network.serve(port, *policy)
    # A receipt is recognised only in a datagram of its own.
    settings = Path(network.net(ALICE), "tessa.json")
    settings.write_text(json.dumps({**json.loads(settings.read_text()), "bundles": False}))
    connect = network.connect(serve)
    with dial(connect) as first:
        if read_to_end(first, 10) != (b"".join(statement(1)), "closed"):
            unsure("the tunnel does not work")
    time.sleep(1)

    ip, router_port = network.router(ALICE, "B").split(":")
    # Two UDP headers and a SCION header with four hops come before the byte that says "version 2, receipt".
    receipts = f"ip saddr {ip} udp sport {router_port} udp dport 31200 @th,{(8 + 104 + 8) * 8},8 0x2a"
    loss = None if CONTROL else network.drop(receipts + " counter")
    greeted.clear()
    client = dial(connect)
    if not greeted.wait(5):
        unsure("the connection did not reach the server")
    time.sleep(0.4)
    serve.kill()
    if loss:
        if "packets 0 " in run("nft", "list", "table", "inet", f"drop{loss}"):
            unsure("no receipt was lost")
        network.heal(loss)
    serve = network.serve(port, *policy)

    data, end = read_to_end(client, 50)
    print(f"the client read {data!r}, and its connection was {end}")
    texts = [b"".join(statement(number)) for number in range(2, next(numbers))]
    if not any(text.startswith(data) for text in texts):
        fault(f"expected one server connection's bytes or a reset; got {data!r}, and then it was {end}")
    if end == "silent" or end == "closed" and data not in texts:
        fault(f"expected a whole text or a reset; got {data!r}, and then it was {end}")
    with dial(connect) as last:
        if read_to_end(last, 10)[1] != "closed":
            unsure("the tunnel does not work after the restart")
    held(f"the client read {len(data)} bytes of one server connection, and it was {end}")
