"""A payer calls a settled payment rejected: it takes an earlier run's RJCT for the answer to the corrected payment.

The receiving bank acknowledges each payment, and answers it by its content: RJCT for the amount 0.00, else ACSC.
The first run is stopped before its answer comes (after 4 s), the file is corrected, and the payer is run again without its
record of what it has sent, as under another account.
Control: the first run waits for its answer.
"""

import shutil
import time

from harness import BIN, CONTROL, PORTS, WORK, Application, Gateway, Later, example, main, need, wait_for

PAYMENT = (BIN / "checkout" / "examples" / "payment-0001.xml").read_bytes()
ANSWER = '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><TxSts>{}</TxSts></Document>'


def fault_of(language):
    port, seen = next(PORTS), []

    def answer(delivery, status):
        time.sleep(4)
        bob.post(alice, delivery.key, ANSWER.format(status).encode())

    def take(delivery):
        seen.append("RJCT" if b">0.00<" in delivery.body else "ACSC")
        Later(answer, delivery, seen[-1])
        return 204

    alice, bob = Gateway("alice", port), Gateway("bob", Application(take))
    file = WORK / f"{language}-1.xml"
    command = (language, "pay", f"127.0.0.1:{alice.port}", f"127.0.0.1:{port}", bob.address, file)
    file.write_bytes(PAYMENT.replace(b">100.00<", b">0.00<"))
    first = example(*command)
    need(wait_for(lambda: seen, 30), "nothing came")
    if not CONTROL:
        first.terminate()
    first.wait()
    shutil.rmtree(WORK / ".payments-sent", ignore_errors=True)
    file.write_bytes(PAYMENT)
    second = example(*command)
    code, said = second.wait(), second.stdout.read()
    if seen[-1] == "ACSC" and "RJCT" in said:
        return f"{language}: the bank settled 100 EUR, and its payer printed RJCT and exited {code}"
    return None


def check():
    faults = [said for language in ("python", "java") if (said := fault_of(language))]
    return bool(faults), "; ".join(faults) or "both payers printed their own answer"


main(check)
