"""A stream is reset within 5 s if its fetcher's new policy leaves no path on which to tell the server.

The control reloads a policy that allows all, and the stream must go on.
"""

import time

from harness.lab import ALLOW_ALL, DENY_ALL, Network, reload
from harness.setting import CONTROL, write
from harness.tcp import dial, server
from harness.verdict import fault, held, unsure


def push(connection):
    while True:
        connection.sendall(b"x" * 1000)
        time.sleep(0.05)


def test_stream_is_reset_if_its_far_end_cannot_be_told() -> None:
    network, policy = Network(), write("policy.yaml", ALLOW_ALL)
    fetcher = network.connect(network.serve(server(push)), "--policy", policy)
    connection = dial(fetcher)
    connection.settimeout(10)
    if not connection.recv(1000):
        unsure("the tunnel does not work")
    reload(fetcher, policy, ALLOW_ALL if CONTROL else DENY_ALL)
    reloaded = time.monotonic()
    try:
        while time.monotonic() - reloaded < 10:
            if not connection.recv(65536):
                fault("the stream was ended in order")
    except ConnectionResetError:
        took = time.monotonic() - reloaded
        # The reason is logged after the reset.
        while not fetcher.errors() and time.monotonic() - reloaded < 10:
            time.sleep(0.05)
        if CONTROL or "cannot be told" not in str(fetcher.errors()):
            fault(f"the connection was reset for another reason: {fetcher.errors()}")
        (held if took < 5 else fault)(f"the connection was reset {took:.1f} s after the reload")
    (held if CONTROL else fault)("the stream went on for 10 s after the reload")
