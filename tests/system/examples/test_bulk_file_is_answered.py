"""A file of 10,000 transactions reaches each receiver through gateways, and gets its outcome.

Control: it has 50.
"""

import re

import pytest

from examples.banks import LANGUAGES, PAYMENT, Bank, xml
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge, need


def outcome_of(language, body):
    alice, bank = Gateway("alice"), Bank(language)
    reply = alice.post(bank, "bulk", timeout=55, **xml(body))
    outcome = alice.outcome("bulk", 33)
    need(bank.entry("bulk"), f"{language} has not booked it, and it is {outcome}: {reply}")
    return outcome


@pytest.mark.long
def test_bulk_file_is_answered() -> None:
    start_network()
    count = 50 if CONTROL else 10_000
    brief = re.sub(rb"(?s)(?<=>)\s+(?=<)|<RmtInf>.*</RmtInf>", b"", PAYMENT)
    body = re.sub(rb"(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>", lambda it: it[0] * count, brief)
    outcomes = [outcome_of(it, body.replace(b"<NbOfTxs>1<", b"<NbOfTxs>%d<" % count)) for it in LANGUAGES]
    judge(set(outcomes) != {"acknowledged"}, f"{len(body)} bytes are {outcomes}")
