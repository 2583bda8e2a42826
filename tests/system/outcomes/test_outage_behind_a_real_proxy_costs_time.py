"""nginx or HAProxy stands before an application with no ledger, and answers for it while messages are stored and paid.

Only the first that meet the fault may stay unknown. /health must tell of it, and be well once it is over, with no message.
Control: there is no fault.
"""

import time

import pytest

from harness.applications import Application
from harness.firewall import heal, reject
from harness.gateways import Gateway, start_network
from harness.proxies import HaProxy, Nginx
from harness.setting import CONTROL
from harness.timing import comes_true, tally, wait_for
from harness.tls import Certificate, saved
from harness.verdict import judge, judge_faults
from names.stored import store

pytestmark = pytest.mark.proxies
STORED, OUTAGE_S = 100, 5


def outlast(alice, bob, books, mend, most_lost):
    keys = [f"stored-{it}" for it in range(STORED)]
    for key in keys:
        store(alice, bob, key, time.time() + 3600)
    plain = [alice.post(bob, f"plain-{it}", timeout=1).outcome for it in range(OUTAGE_S)]
    during = bob.health()
    mend()
    is_well = comes_true(10, lambda: bob.health()[0] == 200)
    wait_for(lambda: sum(map(books.has, keys)) >= STORED - most_lost, 30)
    time.sleep(1)
    lost = sum(not books.has(key) for key in keys) + plain.count("unknown")
    faults = [
        lost > most_lost and f"{lost} outcomes were lost",
        during[0] == 200 and not CONTROL and "there was no alarm",
        not is_well and f"/health still says {bob.health()}",
    ]
    judge_faults(faults, f"{lost} lost; plain ones were {tally(plain)}; /health said {during[1]}")


def behind(proxy, most_lost):
    start_network()
    books = Application()
    alice, bob = Gateway("alice"), Gateway("bob", proxy(books.port).port)
    alice.warm(bob)
    if not CONTROL:
        reject(f"tcp dport {books.port}")
    outlast(alice, bob, books, heal, most_lost)


def test_outage_behind_nginx_costs_only_the_first() -> None:
    behind(Nginx, 2)


def test_outage_behind_haproxy_costs_only_the_first() -> None:
    behind(HaProxy, 2)


def test_outage_behind_a_proxy_that_hangs_up_costs_one_at_each_doubling() -> None:
    behind(lambda port: HaProxy(port, mode="tcp"), 6)


def test_certificate_that_nginx_refuses_costs_one_at_each_doubling() -> None:
    start_network()
    root, books = Certificate("root"), Application()
    own, right = Certificate("books", root).file, Certificate("gateway", root).file
    tls = f"ssl_certificate {own}; ssl_certificate_key {own}; ssl_verify_client on;"
    nginx = Nginx(books.port, listen="ssl", server=f"{tls} ssl_client_certificate {saved(root.pem)};")
    shown = saved((right if CONTROL else Certificate("gateway", Certificate("other")).file).read_bytes())
    alice, bob = Gateway("alice"), Gateway("bob", start=False)
    bob.command += ["--deliver-to", f"https://127.0.0.1:{nginx.port}/", "--deliver-ca", saved(root.pem)]
    bob.command += ["--deliver-cert", shown]
    bob.start()

    def mend():
        shown.write_bytes(right.read_bytes())
        bob.reload()

    outlast(alice, bob, books, mend, 6)


def test_url_without_its_closing_slash_costs_the_first_and_is_named() -> None:
    """A redirect may follow a booking, so it proves nothing."""
    start_network()
    nginx = Nginx(Application().port, location="/in/")
    alice, bob = Gateway("alice"), Gateway("bob", start=False)
    bob.command += ["--deliver-to", f"http://127.0.0.1:{nginx.port}/in" + "/" * CONTROL]
    bob.start()
    outcome, (_, health) = alice.post(bob, "payment", timeout=5).outcome, bob.health()
    is_right = outcome == "acknowledged" if CONTROL else outcome == "unknown" and "/in/" in health
    judge(not is_right, f"the payment is {outcome}, and /health says {health}")
