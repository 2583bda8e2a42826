"""`doctor` names a neighbour whose replicas have died within 35 s.

Control: the neighbour's router is stopped instead.
"""

import signal

import pytest

from harness.machines import start_house_and_bank
from harness.setting import CONTROL
from harness.timing import wait, within
from harness.verdict import judge_faults, say

PROMISED, SLACK = 35, 5


@pytest.mark.long
@pytest.mark.large_buffers
def test_doctor_names_a_silent_neighbour() -> None:
    house, bank = start_house_and_bank()
    house.host().first_payment(bank.host())
    wait("doctor to find nothing", lambda: house.doctor()[0] == 0)
    (bank.routers if CONTROL else bank.replicas)[0].stop(signal.SIGKILL)
    took = within(120, lambda: (lambda code, said: code == 1 and bank.ia in said)(*house.doctor()), gap=1)
    say(house.doctor()[1])
    judge_faults(
        (not took or took > PROMISED + SLACK)
        and f"doctor named the neighbour {f'after {took:.0f} s' if took else 'not within 120 s'} (promised: {PROMISED} s)",
        f"doctor named the neighbour after {took or 0:.0f} s",
    )
