"""What a client writes before a reset reaches the server, although the tunnel's far end is still connecting.

The first SYN to the server is lost. In the control it is lost too, and the clients reset only once the server has been
reached.
"""

import time

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import abort, dial, read_to_end, server
from harness.timing import wait_for
from harness.verdict import fault, held, unsure

CLIENTS = 10


def test_data_before_an_early_reset_reaches_the_server() -> None:
    network, heard = Network(), []
    port = server(lambda connection: heard.append(read_to_end(connection, 10)))
    tunnel = network.connect(network.serve(port))

    def records_heard(is_lossy, pause):
        heard.clear()
        loss = is_lossy and network.drop(f"tcp dport {port} tcp flags syn")
        clients = [dial(tunnel) for _ in range(CLIENTS)]
        for client in clients:
            client.sendall(b"record")
            if not pause:
                abort(client)
        time.sleep(0.6)
        if loss:
            network.heal(loss)
        if pause:
            time.sleep(pause)
            for client in clients:
                abort(client)
        wait_for(lambda: len(heard) == CLIENTS, 8)
        return heard.count((b"record", "reset"))

    if records_heard(False, 0) != CLIENTS:
        unsure(f"with no loss the server heard {heard}")
    if (count := records_heard(True, 3 if CONTROL else 0)) < CLIENTS:
        fault(f"{CLIENTS} clients wrote and reset; the server saw {len(heard)} connections, and {count} records")
    held(f"the server got all {CLIENTS} records before their resets")
