"""A flow stays off a link that loses a fifth of its packets, for as long as a cached path avoids all that has failed.

All of carrier 1's links to ten banks lose 20%, and no keepalive. Flows move to carrier 2. From 2 s later its links to
the banks are cut, one a second. Carrier 3 stays sound, and nothing else loses a packet.
Control: nothing is cut.
"""

import pytest

from failover.lossy import BANKS, degrade, judge_returns, member, play
from harness.setting import CONTROL
from harness.verdict import Fault

LOSSY = [(1, bank) for bank in BANKS]


@pytest.mark.xfail(raises=Fault, reason="RT-26: a flow returns to the lossy carrier")
def test_cut_of_a_spare_sends_no_flow_back_to_a_lossy_carrier() -> None:
    cuts = [f'{{at_s: {8 + n}, do: cut, link: "{member(2)}#{bank}"}}' for n, bank in enumerate(BANKS)]
    judge_returns(LOSSY, *play([degrade(6, it, "loss: 0.2") for it in LOSSY] + ([] if CONTROL else cuts), 24, 600))
