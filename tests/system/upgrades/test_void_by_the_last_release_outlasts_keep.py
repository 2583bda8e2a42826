"""A key that the last release has voided stays void after the upgrade, for a POST whose deadline is days ahead.

That POST is repeated once --keep has passed. Control: the gateway has upgraded before.
"""

import struct
import time

import pytest

from gateway_log.retiring import Retiring
from harness.applications import Application
from harness.commands import shell
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA, WORK
from harness.verdict import judge_faults, need


@pytest.mark.upgrade
def test_void_by_the_last_release_outlasts_keep() -> None:
    start_network()
    books, deadline = Application(), time.time() + 6 * 86400
    alice, bob = Retiring("alice", WORK / "log"), Gateway("bob", books)
    alice.stop()
    shell("rm -r log alice/data/payments alice/had-log")
    alice.command[0] = TESSA if CONTROL else LAST_RELEASE
    alice.start()
    need(alice.void("voided") == "not_sent", "it was not voided")
    alice.stop()
    alice.command[0] = TESSA
    alice.start()
    time.sleep(5)
    # No segment need be forgotten, so this does not wait for that.
    for ahead in 61, 731:
        with alice.dial.open("r+b") as file:
            file.write(struct.pack("l", ahead))
        time.sleep(4)
    reply = alice.post(bob, "voided", deadline=deadline)
    need(len(books.deliveries) <= 1, "it was paid twice")
    need(reply.outcome != ("not_sent" if books.has("voided") else "acknowledged"), f"it is falsely {reply}")
    judge_faults(books.has("voided") and f"the voided key is paid: {reply}", f"it gets {reply}")
