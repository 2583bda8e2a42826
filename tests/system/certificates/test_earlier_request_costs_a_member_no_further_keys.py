"""A member's further keys can be enrolled again after its first request was approved once more.

The house approves that request, without --replace, to change the lifetime. It then approves the later one again.
The member's first three keys are revoked. Control: the lifetime is changed with the later request.
"""

from harness.clearing import house_and_bank
from harness.commands import pki, tell
from harness.setting import CONTROL
from harness.timing import comes_true, wait
from harness.verdict import judge
from restores.runbooks import answer_a_stolen_replica, keys_in


def test_earlier_request_costs_a_member_no_further_keys() -> None:
    house, bank, _ = house_and_bank()
    wait("paths", lambda: bank.reaches(house))
    pki("keys --next 4 --net bank")
    pki(f"request {bank.isd_as} --net bank --out later.csr")
    tell("approve later.csr --replace --net house --out bank.pem")
    tell(f"approve {'later' if CONTROL else 'bank'}.csr --lifetime 1d --net house --out bank.pem", check=False)
    tell("approve later.csr --replace --net house --out bank.pem")
    house.reload()
    teller, till = bank.host("teller"), house.host("till").recv()
    for _ in range(2):
        answer_a_stolen_replica(bank, house)
    teller.must_pay(till)
    bank.reload("--next")
    tell(f"revoke {bank.isd_as} {keys_in('bank-1')[0]} --net house")
    comes_true(5, lambda: not teller.pays(till))
    judge(not teller.pays(till, 20), f"the fourth key gets no certificate: {teller.said}", "the fourth key pays")
