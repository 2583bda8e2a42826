"""One direction of a link loses 2% of its datagrams, and delivers 10% twice. Its router must call it lossy in a minute.

Control: nothing is delivered twice.
"""

import asyncio
import os
import random
import re
import select
import socket
import time

import pytest

from harness.bank import Bank
from harness.domains import Network
from harness.gateways import MEMBERS, Gateway
from harness.pages import get
from harness.payer import Payer
from harness.setting import CONTROL, WORK
from harness.timing import wait
from harness.verdict import Fault, judge


def relay(ends: list[tuple[str, int]]) -> None:
    """Each router's remote address is one of its sockets. The way to the second goes bad once the file `bad` exists."""
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in ends]
    for side, it in enumerate(sockets):
        it.bind(("127.0.9.1", 50000 + side))
    if os.fork():
        return
    while True:
        for it in select.select(sockets, [], [])[0]:
            datagram, to, copies = it.recv(65536), 1 - sockets.index(it), 1
            if to == 1 and (WORK / "bad").exists():
                copies = 0 if random.random() < 0.02 else 1 + (not CONTROL and random.random() < 0.1)
            for _ in range(copies):
                sockets[to].sendto(datagram, ends[to])


async def is_named(payer: Payer, metrics: tuple[str, int]) -> bool:
    end, number = time.monotonic() + 60, 0
    while time.monotonic() < end:
        for number in range(number + 1, number + 51):
            await payer.post(f"payment-{number}")
            await asyncio.sleep(0.01)
        if re.search(r"^tessa_link_lossy.* 1$", get(metrics, "/metrics"), re.MULTILINE):
            return True
    return False


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="PX-10: duplicates cancel losses")
def test_duplicates_hide_no_lossy_link() -> None:
    net = Network()
    core, bob = net.add("core1", MEMBERS["core1"], core=True), net.add("bob", MEMBERS["bob"])
    net.link(core, "child", bob)
    lines = [next(iter(it.interfaces.values()))["underlay"] for it in (core, bob)]
    relay([(host, int(port)) for host, port in (it["local"].split(":") for it in lines)])
    for side, it in enumerate(lines):
        it["remote"] = f"127.0.9.1:{50000 + side}"
    net.found(core)
    metrics = bob.ip(1), 9101
    bob.settings["nodes"] = {"router-A": {"metrics": "%s:%d" % metrics}, "control-1": {"metrics": f"{bob.ip(11)}:9100"}}
    net.start()
    wait("a path", lambda: core.reaches(bob), 60)
    payer, payee = Gateway("core1"), Gateway("bob", Bank().port)
    payer.warm(payee)
    (WORK / "bad").touch()
    named = asyncio.run(is_named(Payer(payer, payee), metrics))
    ratio = [it for it in get(metrics, "/metrics").splitlines() if it.startswith("tessa_link_loss_ratio")]
    judge(not named, f"the link is {'' if named else 'not '}called lossy: {ratio}")
