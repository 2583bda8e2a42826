"""200 messages are stored for a name with two sound instances, and wait for an opening message. One instance is then given
weight 0, so it may get only what the other does not take. Control: it has weight 0 before they are stored."""

import time

from harness.applications import Application
from harness.commands import tessa
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.timing import wait_for
from harness.verdict import judge, need
from names.named import NAME, publish
from names.stored import store


def check():
    drained_books, live_books = Application(), Application()
    drained, live = Gateway("bob", drained_books, start=False), Gateway("bob", live_books, start=False)
    alice = Gateway("alice")

    def drain():
        tessa("name", "publish", NAME.address, f"{drained.address}=0", live.address, "--net", "bob")

        def weights():
            return sorted(it["weight"] for it in alice.ask("GET", f"/v1/names/{NAME.address}").body["instances"])

        need(wait_for(lambda: weights() == [0, 1], 20), "the weight did not spread")

    drained.start()
    live.start()
    publish([drained, live], alice)
    alice.warm(drained)
    alice.warm(live)
    if CONTROL:
        drain()
    keys = [f"stored-{it}" for it in range(200)]
    for key in keys:
        store(alice, NAME, key, time.time() + 86400, after="opening")
    if not CONTROL:
        drain()
    alice.pay(NAME, "opening")
    need(wait_for(lambda: all(drained_books.has(it) or live_books.has(it) for it in keys), 30), "not all came")
    astray = sum(map(drained_books.has, keys))
    return astray > 10, f"the instance of weight 0 got {astray} of {len(keys)}, while the other refused none"


def test_stored_messages_follow_new_weights() -> None:
    start_network()
    judge(*check())
