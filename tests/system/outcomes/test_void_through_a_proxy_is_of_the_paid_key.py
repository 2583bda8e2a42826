"""Clients reach their gateway through nginx, whose proxy_pass ends in a slash. It then decodes and tidies each path.

A client pays keys with slashes and dots, and voids each, percent-encoded as the manual says. No key that is booked
may be called not_sent. Refusing the POST or the DELETE will do. Control: proxy_pass has no closing slash.
"""

from urllib.parse import quote

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.proxies import Nginx
from harness.setting import CONTROL
from harness.verdict import judge

pytestmark = pytest.mark.proxies

# The first is 16 bytes in base64.
KEYS = ["3q2+7w//AAECAwQFBgcICQ==", "INV//2031/17", "batch/./17", "INV/2031/18", "/AAECAwQFBgcICQoLDA0Og==", "a/../b"]


def test_void_through_a_proxy_is_of_the_paid_key() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    alice.port = Nginx(f"{alice.port}{'' if CONTROL else '/'}").port
    alice.warm(bob)
    false = []
    for key in KEYS:
        alice.post(bob, key)
        reply = alice.ask("DELETE", f"/v1/messages/{quote(key, safe='')}?to={quote(bob.address, safe='')}")
        false += [key] * (books.has(key) and reply.outcome == "not_sent")
    judge(false, f"booked, and not_sent to a DELETE: {false}", "no booked key was called not_sent")
