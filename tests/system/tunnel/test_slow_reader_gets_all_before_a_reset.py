"""A slow reader gets all that was written before a reset.

A server writes, waits until the tunnel's socket has all of it, and resets. The client reads slowly at first. TCP shows
a slow reader's progress only in steps of 64 KB or more. One reader is on the tunnel's machine and one is behind a link.
The longest answer is more than the client's tunnel takes, so that its rest waits in the server's. In the control the
readers are fast.
"""

import socket
import time

from harness.commands import run
from harness.lab import ALICE, Network
from harness.process import Program
from harness.routers import inside
from harness.setting import CONTROL
from harness.tcp import abort, server, unacknowledged
from harness.timing import Later, wait_for
from harness.verdict import fault, held

SLOW_SECONDS = 0 if CONTROL else 20


def socket_elsewhere():
    with inside("client"):
        return socket.socket()


def test_slow_reader_gets_all_before_a_reset() -> None:
    def answer(connection):
        """Writes as much as is asked for, or as the tunnel takes in 3 s."""
        size = int(connection.recv(100))
        connection.setblocking(False)
        sent, end = 0, time.monotonic() + 3
        while sent < size and wait_for(lambda: not unacknowledged(connection), end - time.monotonic()):
            sent += connection.send(bytes(min(size - sent, 32768)))
        wait_for(lambda: not unacknowledged(connection), 1)
        written[size] = sent - unacknowledged(connection)
        abort(connection)

    def fetch(connection, size):
        got, slow_until = 0, time.monotonic() + SLOW_SECONDS
        connection.settimeout(30)
        connection.connect(("10.9.0.1", port))
        connection.sendall(b"%d" % size)
        try:
            while data := connection.recv(2048 if time.monotonic() < slow_until else 1 << 20):
                got += len(data)
                time.sleep(0.2 * (time.monotonic() < slow_until))
        except ConnectionResetError:
            read[size] = got

    for command in (
        "netns add client",
        "link add near type veth peer name far netns client",
        "address add 10.9.0.1/24 dev near",
        "link set near up",
        "-n client address add 10.9.0.2/24 dev far",
        "-n client link set far up",
    ):
        run("ip", *command.split())
    network, written, read = Network(), {}, {}
    serve = network.serve(server(answer))
    listen = "--listen", "10.9.0.1:0", "--behind-firewall"
    tunnel = Program("tunnel", "connect", serve.address, *listen, "--net", network.net(ALICE))
    port = int(tunnel.first_line().rsplit(":", 1)[1])
    cases = [(socket.socket(), 500_000), (socket.socket(), 50_000_000)]
    cases += [(socket_elsewhere(), 500_001), (socket_elsewhere(), 50_000_001)]
    for thread in [Later(fetch, *case) for case in cases]:
        thread.join()
    pairs = [(written[size], read.get(size, -1)) for _, size in cases]
    if any(got < sent for sent, got in pairs):
        fault(f"readers that never stalled lost bytes that came before the reset; written and read: {pairs}")
    held(f"each reader got all, and then the reset; written and read: {pairs}")
