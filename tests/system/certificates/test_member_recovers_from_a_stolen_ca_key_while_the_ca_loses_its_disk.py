"""A member recovers by itself from a stolen CA key, although the CA loses its disk just after the revocation.

The thief has had the bank's next key certified, which the bank's replica lacks. Control: there is no thief.
"""

import pytest

from certificates.thief import answer_a_stolen_ca_key


@pytest.mark.long
def test_member_recovers_from_a_stolen_ca_key_while_the_ca_loses_its_disk() -> None:
    answer_a_stolen_ca_key(restarts=True, loses_disk=True)
