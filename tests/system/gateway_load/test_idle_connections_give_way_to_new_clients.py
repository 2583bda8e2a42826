"""Idle connections give way to new clients.

While one receiver is down, its payments wait, and a client's pool grows to the gateway's 16,384 connections. That takes
5 s at 3,300 payments a second. They all end as "not sent", the receiver returns, and the pool is idle. Control: the
pool grows to 16,000.
"""

import resource
import time
from collections import Counter

import pytest

from harness.applications import Application
from harness.gateways import Gateway, read_reply, start_network
from harness.pages import fetch
from harness.process import allow_many_files
from harness.setting import CONTROL, PORTS
from harness.verdict import judge, need

POOL = 16_000 if CONTROL else 16_384


@pytest.mark.long
def test_idle_connections_give_way_to_new_clients() -> None:
    start_network()
    allow_many_files()
    need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 17_536, "too few files may be opened")
    alice, pages = Gateway("alice", start=False), f"127.0.0.1:{next(PORTS)}"
    alice.command += ["--metrics", pages]
    alice.start()
    bob, carol = Gateway("bob", Application()), Gateway("carol", Application())
    alice.warm(bob), alice.warm(carol)
    carol.stop()
    pool, began = [], time.monotonic()
    for n in range(POOL):
        time.sleep(max(0, began + n / 3300 - time.monotonic()))
        pool.append(alice.connect())
        pool[-1].sendall(alice.request(carol, f"waiting-{n}"))
    need(all(read_reply(it, began).status == 503 for it in pool), "the waiting payments should have been refused")
    carol.start()
    time.sleep(20)
    outcomes = Counter(alice.post(to, f"payment-{n}-{to.port}").outcome for n in range(50) for to in (bob, carol))
    words = (
        f"20 s later, with nothing under way, new connections got {dict(outcomes)}; /health: {fetch(pages, '/health')}"
    )
    judge(outcomes["acknowledged"] < 100, words)
