"""`--deliver-to` has a host name as in the manual, and one query to the name server is lost.

The resolver asks again after 5 s. Until then each new connection waits for that one lookup, although the name server
answers all others at once. Control: no query is lost.
"""

import socket
import time
from collections import Counter

from harness.applications import Application
from harness.commands import call
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import Later
from harness.verdict import judge, need


class NameServer:
    """Gives 127.0.0.1 for every name."""

    def __init__(self):
        self.socket, self.to_lose = socket.socket(type=socket.SOCK_DGRAM), 0
        self.socket.bind(("127.0.0.1", 53))
        (WORK / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        call("mount", "--bind", WORK / "resolv.conf", "/etc/resolv.conf")
        Later(self.serve)

    def serve(self):
        while True:
            query, asker = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            count = int(question[-4:-2] == b"\0\1")
            record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * count
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, count, 0, 0, 0, 0])
            if self.to_lose:
                self.to_lose -= 1
            else:
                self.socket.sendto(head + question + record, asker)


def check():
    names, books = NameServer(), Application()
    alice, bob = Gateway("alice"), Gateway("bob", start=False)
    bob.command += ["--deliver-to", f"http://books.bank.example:{books.port}/in"]
    bob.start()
    alice.warm(bob)
    time.sleep(1.5)  # A connection is kept for 1 s.
    names.to_lose, posts = int(not CONTROL), []
    for number in range(40):
        posts.append(Later(alice.post, bob, f"payment-{number}", b"pay 100", 3))
        time.sleep(0.05)
    for it in posts:
        it.join()
    need(not names.to_lose, "no query came")
    outcomes = Counter(it.value.outcome for it in posts)
    return outcomes["acknowledged"] < len(posts) - 1, f"the outcomes: {dict(outcomes)}"


def test_one_lost_name_query_holds_up_no_other_payment() -> None:
    start_network()
    judge(*check())
