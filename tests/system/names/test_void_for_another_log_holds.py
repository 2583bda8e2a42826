"""After `not_sent` from a DELETE for a log that was declared lost, the key is not booked.

The DELETE names every instance that the payment's name had when it was POSTed.
"""

import threading
import time
from urllib.parse import urlencode

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need
from names.ledgers import Door, Ledger, move, republish
from names.named import NAME, publish


def set_up():
    """The name leads to one site of bob's, whose gateway is down."""
    start_network()
    site = Gateway("bob", Door(Ledger()), ledger=True, state=WORK / "site", start=False)
    payer, spare = (Gateway("alice", state=WORK / it) for it in ("payer", "spare"))
    publish([site], payer)
    return payer, spare, site, payer.log_id()


def void(spare, log, site, is_lost=True):
    if is_lost:
        spare.declare_lost(log)
    return spare.ask(
        "DELETE", "/v1/messages/k?" + urlencode({"to": site.address, "wait": 15}), {"Tessa-Log": log}
    ).outcome


def store(payer, to):
    need(
        payer.post(to, "k", headers=["Content-Length: 7"], deadline=time.time() + 3600).body.get("stored"), "not stored"
    )


def no_wait(payer):
    target = payer.target
    payer.target = lambda *terms: target(*terms, wait="0")


def test_name_gains_a_site_after_the_void() -> None:
    """The payer is only down, so nobody declares its log lost. Control: the name stays as it is."""
    payer, spare, site, log = set_up()
    no_wait(payer)
    store(payer, NAME)
    time.sleep(1)
    payer.kill()
    site.start()
    voided = void(spare, log, site, is_lost=False)
    books = Ledger()
    second = Gateway("bob", Door(books), state=WORK / "second", start=False)
    second.command += ["--ledger", "second"]
    second.start()
    if not CONTROL:
        republish(spare, [second])
    payer.start()
    told = payer.outcome("k", 20)
    is_right = (voided, told) == (None, "acknowledged")
    judge(not is_right, f"DELETE said {voided}; the payer then says {told}; booked: {list(books.decided)}")


def test_bic_moves_while_the_client_waits() -> None:
    """The payer dies before it replies. Control: the BIC stays."""
    payer, spare, site, log = set_up()
    books = Ledger()
    carol = Gateway("carol", Door(books, lambda _: time.sleep(3) or 200), ledger=True)
    replies = []
    client = threading.Thread(target=lambda: replies.append(payer.post(NAME, "k", deadline=time.time() + 40)))
    client.start()
    time.sleep(1)
    if not CONTROL:
        move(payer, "carol", carol)
    wait_for(lambda: books.decided, 10)
    payer.kill()
    client.join()
    need(replies[0].status in (None, 503), f"the client was told {replies[0]}")
    site.start()
    told = void(spare, log, site)
    judge(
        told == "not_sent" and "k" in books.decided,
        f"DELETE says {told}; the new owner has booked {list(books.decided)}",
    )


def test_ledger_is_dropped_after_the_void() -> None:
    """The receiver keeps its log, which has the void. Control: it is restarted as it was."""
    payer, spare, site, log = set_up()
    no_wait(payer)
    store(payer, site)
    time.sleep(1)
    payer.kill()
    site.start()
    need(void(spare, log, site) == "not_sent", "it was not voided")
    site.stop()
    books = Application()
    if not CONTROL:
        site.command = site.command[:-2]
        site.command[site.command.index("--deliver-to") + 1] = f"http://127.0.0.1:{books.port}/"
    site.start()
    payer.start()
    told = payer.outcome("k", 20)
    judge(books.has("k"), f"DELETE said not_sent; the payer then says {told}")
