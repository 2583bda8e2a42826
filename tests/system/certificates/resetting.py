"""A trust reset, as the manual describes it."""

from harness.commands import pki, tell
from harness.domains import Member, Network, replace_root
from harness.joining import ceremony
from harness.setting import CONTROL
from harness.timing import comes_true
from harness.verdict import need


def reset_trust(net: Network, house: Member, trc: str) -> None:
    """Gives the domain a new root. In the control, that comes by an ordinary update."""
    if CONTROL:
        replace_root(house, [house], trc)
    else:
        pki(f"cert {house.isd_as} sensitive regular root --net house --out new.crt")
        trc = ceremony("ISD7-B2", [house], f"new.crt {net.cores('7')} --base 2")
        for member in net.members:
            tell(f"trc publish {trc} --reset --net {member.name}")
            member.reload()
        need(comes_true(20, lambda: all(it.has_trc("ISD7-B2-S2") for it in net.members)), "the reset did not take")
