"""A transfer that is cut short ends in a reset, also if that meets the client's half-close (C4).

The server's resets are spread over the few milliseconds that a half-close takes. In the control they come 0.3 s later.
"""

import socket
import time

import pytest

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import abort, dial, read_to_end, server
from harness.timing import Later, wait_for
from harness.verdict import fault, held, unsure

ROUNDS, CLIENTS, SECONDS = 40, 30, 60


@pytest.mark.long
def test_reset_that_meets_a_half_close_stays_a_reset() -> None:
    def answer(connection):
        """Writes until the tunnel takes no more. It never ends its answer."""
        number, written = int(connection.recv(100)), 0
        connection.settimeout(0.5)
        try:
            while True:
                written += connection.send(bytes(65536))
        except TimeoutError:
            stalled[number] = (connection.dup(), written)

    def one_round(delay):
        """Returns (bytes read, bytes written) for each answer that ended in order."""
        stalled.clear()
        clients, ends = [dial(tunnel) for _ in range(CLIENTS)], {}
        for number, client in enumerate(clients):
            client.sendall(b"%d" % number)
        if not wait_for(lambda: len(stalled) == CLIENTS, 30):
            unsure("the answers did not stall")
        time.sleep(0.05)
        for client in clients:
            client.shutdown(socket.SHUT_WR)
        time.sleep(delay)
        for number in range(CLIENTS):
            abort(stalled[number][0])

        def read(number):
            with clients[number] as client:
                data, how = read_to_end(client, 20)
            ends[number] = (len(data), how)

        for thread in [Later(read, number) for number in range(CLIENTS)]:
            thread.join()
        if any(how == "silent" for _, how in ends.values()):
            fault("a client whose server had reset heard nothing for 20 s")
        return [(size, stalled[number][1]) for number, (size, how) in ends.items() if how == "closed"]

    network, stalled = Network(), {}
    tunnel = network.connect(network.serve(server(answer)))
    end, tried = time.monotonic() + SECONDS, 0
    for number in range(ROUNDS):
        cut, tried = one_round(0.3 if CONTROL else number % 8 * 0.0005), tried + CLIENTS
        if cut:
            fault(
                f"{len(cut)} of {tried} answers that were reset ended in order; (bytes read, bytes written): {cut[:3]}"
            )
        if time.monotonic() > end:
            break
    held(f"all {tried} answers that were cut short ended in a reset")
