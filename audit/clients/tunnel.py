"""TCP connections through `tessa tunnel` to an echo server."""

import contextlib
import random
import socket
import socketserver
import threading
import time

from audit.clients.base import Bench
from audit.record import Transfer

_OUTAGE_S = 45


class _Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(OSError):
            while data := self.request.recv(65536):
                self.request.sendall(data)


def transfer(bench: Bench, source: str, destination: str, rng: random.Random) -> None:
    """Keeps one tunnel busy with one connection after another."""
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), _Echo) as echo:
        echo.daemon_threads = True
        threading.Thread(target=echo.serve_forever, daemon=True).start()
        serve = ["tunnel", "serve", "--to", f"127.0.0.1:{echo.server_address[1]}"]
        serve += ["--allow", source, *bench.policy(destination)]
        address = bench.serve(f"{destination}/tunnel-serve", destination, *serve)
        connect = ["tunnel", "connect", address, "--listen", "127.0.0.1:0", *bench.policy(source)]
        port = int(bench.serve(f"{source}/tunnel-connect", source, *connect).rpartition(":")[2])
        while not bench.stop.wait(0.5):
            result = Transfer(source, destination, time.time(), 0, 0, 0, intact=True)
            try:
                _exchange(port, result, rng)
            except OSError as error:
                result.error = str(error)
            result.end = time.time()
            bench.recorder.add(result)
        echo.shutdown()


def _exchange(port: int, result: Transfer, rng: random.Random) -> None:
    with socket.create_connection(("127.0.0.1", port), timeout=_OUTAGE_S) as connection:
        incoming = connection.makefile("rb")
        until = time.time() + rng.uniform(0, 8)
        while time.time() < until:
            data = rng.randbytes(rng.choice([1, 500, 5000, 60_000]))
            connection.sendall(data)
            result.sent += len(data)
            echoed = incoming.read(len(data))
            result.echoed += len(echoed)
            result.intact &= data.startswith(echoed)
            time.sleep(0.1)
        connection.shutdown(socket.SHUT_WR)
        result.echoed += len(incoming.read())
