"""Streams through `tessa tunnel` that are cut short: by a crash, a stop, or their writer."""

import contextlib
import random
import signal
import socket
import struct
import threading
import time
from collections.abc import Callable

from audit.clients.base import Bench, next_line
from audit.record import Severed

_PATIENCE_S = 70
_OPENING_S = 10
_BLOCK = bytes(range(251)) * 40


def cut_streams(bench: Bench, rng: random.Random) -> None:
    while not bench.stop.wait(rng.uniform(1, 5)):
        source, destination = rng.choice(bench.topology.pairs_abroad())
        with socket.create_server(("127.0.0.1", 0)) as server:
            server.settimeout(_OPENING_S)
            serve = ["tunnel", "serve", "--to", f"127.0.0.1:{server.getsockname()[1]}"]
            serve += ["--allow", source, *bench.policy(destination)]
            _one(bench, server, source, destination, serve, rng)


def _one(
    bench: Bench,
    server: socket.socket,
    source: str,
    destination: str,
    serve: list[str],
    rng: random.Random,
) -> None:
    with contextlib.ExitStack() as stack:
        serving = stack.enter_context(bench.visit(destination, *serve))
        connect = ["tunnel", "connect", next_line(serving), "--listen", "127.0.0.1:0"]
        connecting = stack.enter_context(bench.visit(source, *connect, *bench.policy(source)))
        port = int(next_line(connecting).rpartition(":")[2])
        try:
            client = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            accepted = stack.enter_context(server.accept()[0])
        except OSError:
            return  # Whether connections open is the other tunnel's matter.
        upload = rng.random() < 0.5
        side, tunnel = rng.choice([("serve", serving), ("connect", connecting)])
        writer, reader = (client, accepted) if upload else (accepted, client)
        how = rng.choice(["SIGKILL", "SIGTERM", "SIGTERM", "abort"])
        subject = f"{'an upload' if upload else 'a download'}, at {side}"
        stream = Severed(source, destination, how, subject, 0, 0, "nothing")

        def cut() -> None:
            stream.start = time.time()
            if how == "abort":
                writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                writer.close()
            else:
                tunnel.send_signal(signal.Signals[how])

        writing = threading.Thread(target=_write, args=(writer, rng.randint(0, 200), cut))
        writing.start()
        _read(bench, reader, stream)
        writing.join()
        if stream.start:
            bench.recorder.add(stream)


def _write(writer: socket.socket, blocks: int, cut: Callable[[], None]) -> None:
    """It never ends its stream, so its reader must never see an end."""
    writer.settimeout(_OPENING_S)
    with contextlib.suppress(OSError):
        for _ in range(blocks):
            writer.sendall(_BLOCK)
            time.sleep(0.01)
    cut()


def _read(bench: Bench, reader: socket.socket, stream: Severed) -> None:
    reader.settimeout(1)
    offset, until = 0, time.time() + _PATIENCE_S
    while stream.ending == "nothing" and time.time() < until and not bench.stop.is_set():
        try:
            data = reader.recv(len(_BLOCK))
            if not data or not (_BLOCK * 2).startswith(data, offset):
                stream.ending = "other bytes" if data else "end of file"
            offset = (offset + len(data)) % len(_BLOCK)
        except ConnectionResetError:
            stream.ending = "reset"
        except TimeoutError:
            pass
    stream.end = time.time()
