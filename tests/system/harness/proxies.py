"""Debian's nginx and HAProxy, in front of an application."""

import os
import shutil
import socket
from contextlib import suppress

from .process import Process
from .setting import BIN, PORTS, WORK, write
from .timing import wait_for

UNPACKED = BIN / "proxies"


def find(program: str) -> str | None:
    return shutil.which(program, path=f"{UNPACKED}/usr/sbin:/usr/sbin")


class Proxy(Process):
    def __init__(self) -> None:
        self.port = next(PORTS)

    def serve(self, program: str, *arguments: object) -> None:
        env = os.environ | {"LD_LIBRARY_PATH": ":".join(map(str, UNPACKED.glob("usr/lib/*-linux-gnu")))}
        self.launch(find(program), *arguments, stderr=WORK / f"{program}.log", env=env)
        wait_for(self.listens, 30, program)

    def listens(self) -> bool:
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.port)):
            return True
        return False


class Nginx(Proxy):
    """It passes on `location` to the port `upstream`. `listen` and `server` add to those parts of its settings."""

    def __init__(self, upstream: int, location: str = "/", listen: str = "", server: str = "") -> None:
        super().__init__()
        folders = "".join(f"{it}_temp_path {WORK}/{it};" for it in "client_body proxy fastcgi uwsgi scgi".split())
        settings = f"""
            daemon off; user root; pid {WORK}/nginx.pid; error_log stderr; events {{}}
            http {{
                access_log off; {folders}
                server {{
                    listen 127.0.0.1:{self.port} {listen}; {server}
                    location {location} {{ proxy_pass http://127.0.0.1:{upstream}; }}
                }}
            }}"""
        self.serve("nginx", "-e", "stderr", "-c", write("nginx.conf", settings))


class HaProxy(Proxy):
    def __init__(self, upstream: int, mode: str = "http") -> None:
        super().__init__()
        settings = f"""
            global
                maxconn 500
            listen books
                mode {mode}
                bind 127.0.0.1:{self.port}
                timeout connect 1s
                timeout client 60s
                timeout server 60s
                retries 0
                server one 127.0.0.1:{upstream}\n"""
        self.serve("haproxy", "-db", "-f", write("haproxy.cfg", settings))


class Balancer(Proxy):
    """HAProxy before the gateways at those `ports`, set up as in the manual.

    One that `repeats` also ends its requests at a gateway that it finds down, and sends again one that got no reply.
    """

    def __init__(self, ports: list[int], repeats: bool) -> None:
        super().__init__()
        manual = (BIN / "checkout/docs/operate/groups.md").read_text().split("```haproxy")[1].split("```")[0]
        lines = [it for it in manual.splitlines() if not it.strip().startswith(("bind", "server"))]
        lines = ["global", "maxconn 4000", "nbthread 1", *lines, f"bind 127.0.0.1:{self.port}"]
        lines += ["retry-on conn-failure empty-response", "default-server on-marked-down shutdown-sessions"] * repeats
        lines += [f"server gateway-{it} 127.0.0.1:{it}" for it in ports]
        self.serve("haproxy", "-db", "-f", write(f"haproxy-{self.port}.cfg", "\n".join(lines) + "\n"))
