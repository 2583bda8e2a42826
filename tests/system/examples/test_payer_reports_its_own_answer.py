"""An example's payer never takes an earlier run's answer for that to a corrected payment.

The receiving bank acknowledges each payment, and answers it by its content: RJCT for the amount 0.00, else ACSC. The
first run is stopped before its answer comes (after 4 s), and the file is corrected. Under the old name it must be
refused, and under a new one it must be settled. Control: the first run waits for its answer.
"""

import time

import pytest

from harness.applications import Application, example
from harness.gateways import Gateway, start_network
from harness.setting import BIN, CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge, need

PAYMENT = (BIN / "checkout" / "examples" / "payment-0001.xml").read_bytes()
ANSWER = '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">{}</Document>'
ANSWER = ANSWER.format("<TxInfAndSts><TxSts>{}</TxSts></TxInfAndSts>")


def fault_of(language):
    seen = []

    def take(delivery):
        seen.append("RJCT" if b">0.00<" in delivery.body else "ACSC")
        delivery.answer = ANSWER.format(seen[-1]).encode()
        time.sleep(4)
        return 200

    alice, bob = Gateway("alice"), Gateway("bob", Application(take))
    file = WORK / f"{language}-1.xml"
    command = (language, "pay", f"127.0.0.1:{alice.port}", bob.address, file)
    file.write_bytes(PAYMENT.replace(b">100.00<", b">0.00<"))
    first = example(*command)
    need(wait_for(lambda: seen, 30), "nothing came")
    if not CONTROL:
        first.terminate()
    first.wait()
    for name, expected in (file, (1, ["RJCT"], False)), (WORK / f"{language}-2.xml", (0, ["RJCT", "ACSC"], True)):
        name.write_bytes(PAYMENT)
        payer = example(*command[:-1], name)
        code, said = payer.wait(), payer.stdout.read()
        if (code, seen, "ACSC" in said) != expected or "RJCT" in said:
            return f"{language}: the bank answered {seen}, and the payer of {name.name} exited {code} with {said!r}"
    return None


@pytest.mark.long
def test_payer_reports_its_own_answer() -> None:
    start_network()
    faults = [said for language in ("python", "java") if (said := fault_of(language))]
    judge(bool(faults), "; ".join(faults) or "both payers printed their own answer")
