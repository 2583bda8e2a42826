"""A POST that does not wait, with any parameters."""

import http.client
import json
from contextlib import closing

from harness.gateways import Reply
from harness.verdict import need


def submit(gateway, to, key, deadline, body=b"pay 100", **more):
    with closing(http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=90)) as connection:
        target = gateway.target(to, deadline=deadline, **{"wait": "0"} | more)
        connection.request("POST", target, body, {"Idempotency-Key": key} | gateway.log_header())
        response = connection.getresponse()
        return Reply(response.status, json.load(response), 0)


def store(gateway, to, key, deadline, **more):
    """It must be taken into the outbox."""
    reply = submit(gateway, to, key, deadline, **more)
    need(reply.status == 202 and reply.body.get("stored"), f"{key} was not stored: {reply}")
