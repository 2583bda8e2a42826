"""`small/heavy-flow` keeps its promises with Debian 12's socket buffers. It needs an idle machine. No control."""

import pytest

from harness.verdict import Fault
from workloads.test_workloads_keep_their_promises import play


@pytest.mark.full_only
@pytest.mark.xfail(raises=Fault, strict=False, reason="PU-6: packets are lost in the small buffers")
def test_heavy_flow_fails_over_with_small_buffers() -> None:
    play("small/heavy-flow", ["failover_1s"])
