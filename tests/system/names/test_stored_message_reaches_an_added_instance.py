"""Messages are stored for a name whose one instance is in maintenance: its application takes nothing. The member publishes a
second, sound instance beside it. New payments reach that one, so the stored ones must too, well before their deadline.
Control: the second instance is listed from the start, and only starts at that moment."""

import time
from itertools import count

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge
from names.named import NAME, publish
from names.stored import store


def check():
    books = Application()
    closed, sound = Gateway("bob", Application(lambda _: 429)), Gateway("bob", books, start=False)
    alice = Gateway("alice")
    publish([closed, sound] if CONTROL else [closed], alice)
    keys, deadline = [f"stored-{it}" for it in range(5)], time.time() + 62
    for key in keys:
        store(alice, NAME, key, deadline)
    time.sleep(8)
    sound.start()
    publish([closed, sound], alice)
    fresh = count()
    while any(alice.outcome(key) == "unknown" for key in keys) and time.time() < deadline + 10:
        alice.pay(NAME, f"fresh-{next(fresh)}")
        time.sleep(0.5)
    last, arrived = alice.ask("GET", f"/v1/messages/{keys[-1]}"), sum(map(books.has, keys))
    words = f"{next(fresh)} new payments and {arrived} of {len(keys)} stored messages arrived; the last is {last}"
    return arrived < len(keys), words


def test_stored_message_reaches_an_added_instance() -> None:
    start_network()
    judge(*check())
