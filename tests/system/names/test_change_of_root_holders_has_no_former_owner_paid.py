"""A BIC's former owner is not paid after a confirmed move, although the domain's root holders change in a partition.

`first` and `second` hold roots, and the link between them is cut. The operator of `second` then ends the lapse of its
names by a ban of `first`, or else by a TRC without that root. Any of these commands may refuse.
Control: the link is not cut.
"""

import time
from collections.abc import Callable

from harness import joining
from harness.commands import pki, tessa
from harness.machines import Member, Network
from harness.setting import CONTROL, write
from harness.timing import comes_true, wait
from harness.verdict import fault, held, judge

NAME = "payments@BANKDEFF"


def succeeds(line: str) -> bool:
    return tessa(line, check=False).returncode == 0


def joined(side: int) -> tuple[Member, Member, Callable[[], bool], Callable[[], None]]:
    """The payer and the BIC's owner are children of the holder on that `side`.

    One function tells whether the owner is paid, and the other cuts the holders apart.
    """
    net = Network()
    holders = first, second = net.member("first"), net.member("second", core=True)
    payer, owner = net.member("payer"), net.member("owner")
    trunk = net.link(first, second)
    for child in payer, owner:
        net.link(holders[side], child)
    second.replicas[0].role = "ca"
    trc = joining.found(holders, holders)
    for member in second, first, payer, owner:
        joining.enrol(member, second, trc)
        member.describe()
    net.start()
    sender, till = payer.host(start=False), owner.host()
    wait("the gift", lambda: succeeds(f"name give BANKDEFF {owner.ia} --net second"))
    wait("the service", lambda: succeeds(f"name publish {NAME} {till.address} --net owner"))
    payment = write("payment", bytes(200))

    def is_paid() -> bool:
        return succeeds(f"send {NAME} {payment} --net {sender.dir} --timeout 3")

    wait("a first payment", is_paid)
    return first, second, is_paid, lambda: net.cut(trunk)


def parted(side: int, cuts: bool = not CONTROL) -> tuple[Member, Member, Callable[[], bool]]:
    first, second, is_paid, cut = joined(side)
    if cuts:
        cut()
    time.sleep(6)
    return first, second, is_paid


def trc_without(holder: Member, voters: list[Member]) -> str:
    return joining.ceremony("S2", voters, f"--grace 2h --remove {holder.ia} --quorum 1", after="ISD1-S1.trc")


def move(by: Member) -> None:
    if not comes_true(15, lambda: succeeds(f"name give BANKDEFF {by.ia} --move --net {by.name}")):
        held("the move is refused")
    time.sleep(10)


def test_after_a_ban_of_the_holder_that_the_payer_hears() -> None:
    first, second, is_paid = parted(0)
    succeeds(f"pki ban {first.ia} --net second")
    move(second)
    judge(is_paid(), "the former owner is paid 10 s after the move", "it is not paid")


def test_after_a_trc_without_the_holder_that_the_payer_hears() -> None:
    first, second, is_paid = parted(0)
    pki(f"trc publish {trc_without(first, [first, second])} --net second", check=False)
    move(second)
    judge(is_paid(), "the former owner is paid 10 s after the move", "it is not paid")


def test_after_a_ban_of_the_dead_holder_that_confirmed_the_move() -> None:
    first, _, is_paid = parted(1)
    move(first)
    first.replicas[0].kill()
    succeeds(f"pki ban {first.ia} --net second")
    judge(comes_true(10, is_paid), "the ban has undone the move, and the former owner is paid", "it is not paid")


def test_the_operator_can_take_over_from_a_holder_that_is_gone() -> None:
    first, second, is_paid = parted(1, cuts=True)
    first.replicas[0].kill()
    pki(f"ban {first.ia} --net second")
    gift = f"name give OTHRDEFF {second.ia} --net second"
    if "--take-over" not in (said := tessa(gift, check=False).stdout):
        fault(f"the refusal names no way out: {said}")
    tessa(f"{gift} --take-over")
    judge(not comes_true(30, is_paid), "names stay lapsed after the take-over", "they count again")


def test_a_holder_that_is_in_reach_hands_over_by_itself() -> None:
    first, second, is_paid = parted(1, cuts=False)
    pki(f"trc publish {trc_without(first, [first, second])} --net second")
    tessa(f"name give OTHRDEFF {second.ia} --net second")
    first.replicas[0].kill()
    time.sleep(6)
    judge(not comes_true(30, is_paid), "names have lapsed", "they still count")
