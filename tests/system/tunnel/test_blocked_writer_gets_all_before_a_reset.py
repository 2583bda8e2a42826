"""A client reads only once it has written 50 MB. The server refuses that with 500 KB, and resets. Control: it writes 1 KB."""

from contextlib import suppress

import pytest

from harness.lab import Network
from harness.setting import CONTROL
from harness.tcp import dial, read_to_end, server
from harness.verdict import Fault, judge, need

from .test_steady_reader_gets_all_before_a_reset import SIZE, answer


@pytest.mark.xfail(raises=Fault, reason="CLI-24: the promises assume that a blocked writer reads within 40 s")
def test_blocked_writer_gets_all_before_a_reset() -> None:
    network, has_written = Network(), False
    with dial(network.connect(network.serve(server(answer)))) as client:
        client.settimeout(120)
        with suppress(ConnectionError):
            client.sendall(bytes(1000 if CONTROL else 50_000_000))
            has_written = True
        data, how = read_to_end(client, 20)
    need(how == "reset" or not has_written, "a connection that was reset ended in order")
    judge(len(data) < SIZE, f"{len(data)} of {SIZE} bytes came before the reset")
