"""A member recovers by itself from a stolen CA key, although the CA restarts just after its revocation.

The thief has had the bank's next key certified, which the bank's replica lacks. Control: there is no thief.
"""

from certificates.thief import answer_a_stolen_ca_key


def test_member_recovers_from_a_stolen_ca_key_while_the_ca_restarts() -> None:
    answer_a_stolen_ca_key(restarts=True)
