"""Large messages that wait for room do not keep the host's thread busy.

220 files of 1 MiB wait for a receiver that is down, and a session holds 32 MiB. Payments to a healthy receiver go
through the same gateway. Control: the files are small.
"""

import time
from statistics import median

from harness.applications import Application
from harness.gateways import Gateway, read_reply, start_network
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, need

FILES, BODY = 220, b"x" * (1 << (10 if CONTROL else 20))


def send_file(alice, carol, n):
    request = alice.request(carol, f"file-{n}", BODY, timeout=12)
    with alice.connect() as connection:
        connection.sendall(request)
        return read_reply(connection, time.monotonic())


def host_seconds(gateway):
    thread = next(it.folder for it in gateway.threads() if "host" in it.name)
    return int((thread / "schedstat").read_text().split()[0]) / 1e9


def test_waiting_files_do_not_slow_other_payments() -> None:
    start_network()
    alice, bob, carol = Gateway("alice"), Gateway("bob", Application()), Gateway("carol", Application())
    alice.warm(bob), alice.warm(carol)
    carol.stop()
    files = [Later(send_file, alice, carol, n) for n in range(FILES)]
    time.sleep(3)
    began, used, delays = time.monotonic(), host_seconds(alice), []
    while time.monotonic() < began + 6:
        delays.append(alice.pay(bob, f"payment-{len(delays)}").took * 1000)
        time.sleep(0.02)
    share = (host_seconds(alice) - used) / (time.monotonic() - began)
    need(all(it.result().status == 503 for it in files), "the files should have ended as not sent")
    words = f"the host's thread was {share:.0%} busy, and payments to the healthy peer took {median(delays):.0f} ms"
    judge(share > 0.4, f"{words}, and {max(delays):.0f} ms at most")
