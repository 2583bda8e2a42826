"""A client's keys come from a column of fixed width, so they end in blanks. It pays one alone, and repeats it in a batch.

HTTP drops those blanks, so the key is booked. The repeat must get what it would get alone, and no 4xx, which passes for
"not sent". Control: the key has no blanks.
"""

import json
from contextlib import closing
from http.client import HTTPConnection

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need


def test_padded_key_is_the_same_key_in_a_batch() -> None:
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    headers = alice.log_header() | {"Idempotency-Key": "rent-01".ljust(0 if CONTROL else 16)}

    def post(path, body, headers):
        with closing(HTTPConnection("127.0.0.1", alice.port, timeout=30)) as connection:
            connection.request("POST", path, body, headers)
            response = connection.getresponse()
            return response.status, json.load(response)

    target = alice.target(bob, 20)
    need([post(target, "pay 900", headers)[0] for _ in range(2)] == [200, 200] and books.has("rent-01"), "no payment")
    request = {"query": target.partition("?")[2], "headers": headers, "body": "pay 900"}
    (told,) = post("/v1/batch", json.dumps({"requests": [request]}), {})[1]["responses"]
    judge(told["status"] != 200, f"the booked key gets 200 alone, and in a batch {told}")
