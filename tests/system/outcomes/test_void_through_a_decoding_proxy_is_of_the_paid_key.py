"""Clients reach their gateway through nginx, which passes on what a location's pattern has captured. That is decoded.

A client pays keys with `#` and `%`, and voids each, percent-encoded as the manual says. No key that is booked may be
called not_sent. Refusing the POST or the DELETE will do (TA-1). Control: nginx passes on the path as it came.
"""

from urllib.parse import quote

import pytest

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.proxies import Nginx
from harness.setting import CONTROL
from harness.verdict import judge

pytestmark = pytest.mark.proxies

KEYS = ["INV#17", "order#2031#4", "rebate-5%2031", "urn%3Apay%3A17"]


def test_void_through_a_decoding_proxy_is_of_the_paid_key() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    path = "$request_uri" if CONTROL else "/v1/$1$is_args$args"
    captures = f"location ~ ^/v1/(.*)$ {{ proxy_pass http://127.0.0.1:{alice.port}{path}; }}"
    alice.port = Nginx(alice.port, server=captures).port
    alice.warm(bob)
    false = {}
    for key in KEYS:
        alice.post(bob, key)
        try:
            reply = alice.ask("DELETE", f"/v1/messages/{quote(key, safe='')}?to={quote(bob.address, safe='')}")
        except ValueError:
            continue  # A refusal that is no JSON.
        if books.has(key) and reply.outcome == "not_sent":
            false[key] = reply.body["key"]
    judge(
        false, f"booked, and not_sent to a DELETE, which voided another: {false}", "no booked key was called not_sent"
    )
