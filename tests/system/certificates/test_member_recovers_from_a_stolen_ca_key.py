"""A member recovers by itself from what the thief of a CA's key has done.

The thief of a CA replica's folder has the bank's next key certified, and the CA's key is then revoked. The bank's
replica has only the key that it uses. It must pay again with no step of its own. Control: there is no thief.
"""

from certificates.thief import answer_a_stolen_ca_key


def test_member_recovers_from_a_stolen_ca_key() -> None:
    answer_a_stolen_ca_key(restarts=False)
