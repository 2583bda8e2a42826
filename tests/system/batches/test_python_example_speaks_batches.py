"""The Python example pays 120 files in batches to its own receiver, which takes batches, and is then run again.

Each is booked once, and has its answer both times. A key is the same key whether it comes alone or in a batch.
"""

from examples.banks import PAYMENT, Bank, payment_file, run_payer, xml
from harness.gateways import Gateway, start_network
from harness.verdict import judge_faults


def test_python_example_speaks_batches() -> None:
    start_network()
    alice, bank = Gateway("alice"), Bank("python", batches=True)
    files = [payment_file(f"payment-{it}") for it in range(120)]
    runs = [run_payer("python", alice, bank, *files, way="batch")() for _ in range(2)]
    alone = Gateway("bob", bank.port, ledger=True)
    in_batch = alice.post(bank, "größe", **xml()).outcome
    changed = Gateway("alice").post(alone, "größe", **xml(PAYMENT + b" ")).status
    faults = [
        *(f"exit {it.code}: {it.said[-500:]}" for it in runs if it.code or it.said.count("ACSC") != len(files)),
        len(list(bank.ledger.glob("[!.]*"))) != len(files) + 1 and "the books have other payments",
        (in_batch, changed) != ("acknowledged", 422) and f"a key was {in_batch}, and with another body got {changed}",
    ]
    judge_faults(faults, "all were booked once")
