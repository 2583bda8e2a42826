"""A client writes and resets while the tunnel's far end is still connecting to the server.

"What a program wrote before it reset its connection is passed on first." But `Switch::take` gives up
`reach` at the reset, and with it the data that it has acknowledged. Here the first SYN to the server is lost.
In the control it is lost too, and the clients reset only once the server has been reached.
"""

import time

from harness import CONTROL, Network, abort, dial, fault, held, read_to_end, server, unsure, wait_for

CLIENTS = 10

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
