"""A payer has stored 450,000 messages for 400 receivers that are down. It restarts, and the deadlines pass.

Its payments to a receiver that is well must go on as before. Control: the payer does not restart.
"""

import select
import socket
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness.bank import Bank
from harness.gateways import MEMBERS, Gateway, start_network
from harness.setting import CONTROL
from harness.timing import sleep_until_wall, tally
from harness.verdict import judge, need

MESSAGES, RECEIVERS = 450_000, 400
DOWN = [SimpleNamespace(address=f"{MEMBERS['bob']},127.0.0.1:{25000 + it}/0") for it in range(RECEIVERS)]


def store_all(payer):
    """Each is stored for 62 s."""
    log, numbers, waiting, stored = payer.log_id(), iter(range(MESSAGES)), {}, 0
    poll, targets = select.epoll(), {}

    def go_on(connection):
        if (number := next(numbers, None)) is None:
            del waiting[connection.fileno()]
            return connection.close()
        terms = number % RECEIVERS, int(time.time())
        if terms not in targets:
            targets[terms] = payer.target(DOWN[terms[0]], deadline=terms[1] + 63, wait="0")
        head = (
            f"POST {targets[terms]} HTTP/1.1\r\nHost: localhost\r\nTessa-Log: {log}\r\nIdempotency-Key: k{number}\r\n"
        )
        waiting[connection.fileno()] = connection, bytearray()
        connection.sendall(f"{head}Content-Length: 1\r\n\r\nx".encode())

    for _ in range(200):
        poll.register(connection := socket.create_connection(("127.0.0.1", payer.port)), select.EPOLLIN)
        go_on(connection)
    while waiting:
        for number, _ in poll.poll(1):
            connection, reply = waiting[number]
            need(more := connection.recv(65536), "the gateway hung up")
            reply += more
            if reply.endswith(b"}\n"):
                stored += b'"stored":true' in reply
                go_on(connection)
    need(stored == MESSAGES, f"only {stored} were stored")


def used(process):
    """Seconds of CPU, and MB of memory."""
    fields = Path(f"/proc/{process.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100, int(fields[21]) // 256


@pytest.mark.long
@pytest.mark.full_only
@pytest.mark.large_buffers
def test_voids_for_dead_receivers_hold_up_no_payment() -> None:
    start_network()
    alice, carol = Gateway("alice"), Gateway("carol", Bank().port)
    alice.warm(carol)
    store_all(alice)
    expired = time.time() + 63
    if not CONTROL:
        need(alice.stop() == 0, "the payer did not stop")
        alice.start()
    # Messages that share a deadline end over some time.
    sleep_until_wall(expired + 45)
    began, before, replies = time.monotonic(), used(alice)[0], []
    while time.monotonic() < began + 20:
        replies.append(alice.post(carol, f"beside-{len(replies)}"))
        time.sleep(0.1)
    times, (seconds, memory) = sorted(it.took for it in replies), used(alice)
    words = (
        f"{tally(it.outcome for it in replies)}; the median took {times[len(times) // 2]:.3f} s, and the slowest"
        f" {times[-1]:.3f} s; the payer uses {(seconds - before) / (time.monotonic() - began):.1f} cores and {memory} MB"
    )
    judge(times[len(times) // 2] > 0.25 or any(it.status != 200 for it in replies), words)
