"""Two keys that differ only by a tab for a blank are two payments. Control: they differ by a hyphen."""

from examples.banks import LANGUAGES, Bank, xml
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge_faults


def test_keys_that_differ_by_a_tab_are_two_payments() -> None:
    start_network()
    alice, faults = Gateway("alice"), []
    for language in LANGUAGES:
        bank = Bank(language)
        keys = [f"{language}{it}1" for it in ("- " if CONTROL else "\t ")]
        paid = sum(alice.post(bank.gateway, key, timeout=20, **xml()).status == 200 for key in keys)
        booked = len(list(bank.ledger.glob("[!.]*")))
        faults.append(paid != booked and f"{language}: {paid} acknowledged, {booked} booked")
    judge_faults(faults, "each that was acknowledged is booked")
