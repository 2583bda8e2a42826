"""A tunnel tries each of its server's addresses.

The name after `--to` has two addresses. The first is silent, and the server listens on the second. The connection must
reach the server. In the control the first address refuses at once.
"""

import socket

from harness.commands import run
from harness.lab import Network
from harness.setting import CONTROL, write
from harness.tcp import echo, round_trip
from harness.timing import Later
from harness.verdict import fault, held, unsure


def test_second_address_of_the_server_is_tried() -> None:
    run(
        "mount", "--bind", write("hosts", "127.0.0.1 localhost\n127.0.0.8 app.test\n127.0.0.9 app.test\n"), "/etc/hosts"
    )
    addresses = [it[4][0] for it in socket.getaddrinfo("app.test", 8080, type=socket.SOCK_STREAM)]
    if len(addresses) != 2:
        unsure(f"the name has the addresses {addresses}")
    listener = socket.create_server((addresses[1], 8080))

    def answer():
        with listener.accept()[0] as connection:
            echo(connection)

    Later(answer)
    network = Network()
    if not CONTROL:
        network.drop(f"ip daddr {addresses[0]} tcp dport 8080")
    serve = network.serve(8080, host="app.test")
    if not round_trip(network.connect(serve), 30):
        fault(f"expected the server at the second address to be reached; the client was reset: {serve.errors()}")
    held("the server at the second address was reached")
