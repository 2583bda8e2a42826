"""CLI-24: a server writes 500 KB, waits until the tunnel's socket has all of it, and resets. The client reads steadily.

"What a program wrote before it reset its connection is passed on first, unless the reader stalls for a second"
(tools.md). This reader waits 10 ms between reads. `last_words` in tunnel/carry.rs waits only until the far
tunnel has the frames. That one heeds the reset at once, and drops what its window and its socket still hold.
In the control the answer is 20 KB, which fits the client's own buffer.
"""

import fcntl
import struct
import termios
import time

from harness import CONTROL, Network, abort, dial, fault, held, server, wait_for

SIZE = 20_000 if CONTROL else 500_000


def answer(connection):
    connection.sendall(bytes(SIZE))
    wait_for(lambda: struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))) == (0,), 10)
    abort(connection)


def fetch():
    size = 0
    with dial(tunnel) as connection:
        connection.settimeout(20)
        try:
            while data := connection.recv(16384):
                size += len(data)
                time.sleep(0.01)
        except ConnectionResetError:
            return size
    fault("an answer that was reset ended in order")


network = Network()
tunnel = network.connect(network.serve(server(answer)))
sizes = [fetch() for _ in range(5)]
if min(sizes) < SIZE:
    fault(f"of {SIZE} bytes that were written before the reset, readers that never stalled got {sizes}")
held(f"each reader got all {SIZE} bytes, and then the reset")
