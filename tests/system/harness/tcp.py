"""TCP servers and clients, for the two ends of a tunnel."""

import fcntl
import select
import socket
import struct
import termios
import time
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue

from .process import Program
from .timing import Later, sleep_until


def accept_all(listener: socket.socket, handle: Callable[[socket.socket], object]) -> None:
    """From now on, calls `handle` in a thread for each connection."""

    def serve_one(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            handle(connection)

    def accept() -> None:
        while True:
            Later(serve_one, listener.accept()[0])

    Later(accept)


def server(handle: Callable[[socket.socket], object]) -> int:
    """Starts a server, and returns its port."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
    accept_all(listener, handle)
    return int(listener.getsockname()[1])


def relay(port: int, connect: Callable[[], socket.socket], loses: Callable[[bytes], bool]) -> None:
    """Passes each connection to `port` on to a server. It hangs up in place of passing on a reply that it `loses`."""

    def carry(client: socket.socket) -> None:
        with connect() as far:
            while True:
                for source in select.select([client, far], [], [])[0]:
                    if not (data := source.recv(1 << 16)) or source is far and loses(data):
                        return
                    (client if source is far else far).sendall(data)

    accept_all(socket.create_server(("127.0.0.1", port)), carry)


def delayed(port: int, seconds: float) -> int:
    """Returns a port that leads to `port`, as over a link with that delay each way. Connecting takes a round trip."""

    def pump(source: socket.socket, sink: socket.socket) -> None:
        under_way: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

        def deliver() -> None:
            with suppress(OSError):
                while (due_and_data := under_way.get())[1]:
                    sleep_until(due_and_data[0])
                    sink.sendall(due_and_data[1])
                sink.shutdown(socket.SHUT_RDWR)

        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        delivering = Later(deliver)
        with suppress(OSError):
            while data := source.recv(1 << 16):
                under_way.put((time.monotonic() + seconds, data))
        under_way.put((0, b""))
        delivering.join()

    def carry(client: socket.socket) -> None:
        time.sleep(2 * seconds)
        with socket.create_connection(("127.0.0.1", port)) as far:
            back = Later(pump, far, client)
            pump(client, far)
            back.join()

    return server(carry)


def echo(connection: socket.socket) -> None:
    while data := connection.recv(65536):
        connection.sendall(data)


def dial(tunnel: Program) -> socket.socket:
    return socket.create_connection(("127.0.0.1", tunnel.port))


def abort(connection: socket.socket) -> None:
    """Ends a connection with a reset."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def read_to_end(connection: socket.socket, quiet_seconds: float) -> tuple[bytes, str]:
    """Returns what came, and how it ended: "closed", "reset" or, after so long a silence, "silent"."""
    connection.settimeout(quiet_seconds)
    data = bytearray()
    try:
        while chunk := connection.recv(1 << 20):
            data += chunk
        return bytes(data), "closed"
    except TimeoutError:
        return bytes(data), "silent"
    except OSError:
        return bytes(data), "reset"


def echoes(connection: socket.socket, seconds: float = 10, text: bytes = b"hello") -> bool:
    """Whether `text` comes back on this connection."""
    try:
        connection.settimeout(seconds)
        connection.sendall(text)
        return connection.recv(len(text)) == text
    except OSError:
        return False


def round_trip(tunnel: Program, seconds: float = 10) -> bool:
    """Whether a new connection to an echo server works, from its start to an orderly end."""
    try:
        with dial(tunnel) as connection:
            connection.sendall(b"hello")
            connection.shutdown(socket.SHUT_WR)
            return read_to_end(connection, seconds) == (b"hello", "closed")
    except OSError:
        return False


def unacknowledged(connection: socket.socket) -> int:
    """The bytes that were written, and that the other end's kernel has yet to acknowledge."""
    return int(struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0])


def was_reset(connection: socket.socket) -> bool:
    """Whether a reset has come, even if unread data lies before it."""
    poll = select.poll()
    poll.register(connection, select.POLLERR)
    return any(events & (select.POLLERR | select.POLLHUP) for _, events in poll.poll(0))
