"""A flow leaves a link that loses a quarter of its packets within 1 s, and stays off it while two other carriers work.

All of one carrier's links to ten banks lose 25%, and no keepalive. Every other link loses 1%.
Control: the other links lose nothing.
"""

import pytest

from failover.lossy import BANKS, LINKS, degrade, judge_returns, play
from harness.setting import CONTROL
from harness.verdict import Fault

LOSSY = [(1, bank) for bank in BANKS]


@pytest.mark.xfail(raises=Fault, reason="RT-24, WL-1: flows return to the lossy carrier")
def test_flows_stay_off_a_lossy_carrier_amid_slight_loss() -> None:
    slight = [] if CONTROL else [degrade(0, it, "loss: 0.01") for it in LINKS if it not in LOSSY]
    judge_returns(LOSSY, *play(slight + [degrade(6, it, "loss: 0.25") for it in LOSSY]))
