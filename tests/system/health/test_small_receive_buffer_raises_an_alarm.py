"""A router and a gateway have Debian 12's socket buffers, and each is paused while 1 MB comes for it.

/health must then name the kernel's setting, and not before. Control: 10 KB come.
"""

import json
import socket
from pathlib import Path

from harness.gateways import Gateway, start_network
from harness.pages import get
from harness.setting import CONTROL, write
from harness.timing import wait
from harness.verdict import judge_faults

PAGES = "127.0.0.1:9101"


def test_small_receive_buffer_raises_an_alarm() -> None:
    bob = start_network()["bob"]
    bob.stop("router")
    settings = json.loads(Path("bob/tessa.json").read_text())
    settings["nodes"]["router-A"] = {"metrics": PAGES}
    write("bob/tessa.json", json.dumps(settings))
    bob.export()
    bob.start("router")
    wait("the router's pages", lambda: get(PAGES, "/health"))
    gateway, faults = Gateway("bob"), []
    for process, address, health in (
        (bob.running["router"], (bob.ip(1), 30042), lambda: get(PAGES, "/health")),
        (gateway, ("127.0.0.1", int(gateway.address.split(":")[-1].split("/")[0])), lambda: gateway.health()[1]),
    ):
        before = health()
        process.signal("STOP")
        with socket.socket(type=socket.SOCK_DGRAM) as source:
            for _ in range(10 if CONTROL else 1000):
                source.sendto(bytes(1000), address)
        process.signal("CONT")
        after = health()
        is_wrong = "rmem_max" in before or ("rmem_max limits to 212992" in after) == CONTROL
        faults += [f"/health at {address} says {before!r}, and then {after!r}"] * is_wrong
    judge_faults(faults, "both name the setting once it matters")
