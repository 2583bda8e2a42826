"""The operator copies a founder's folder to the other two seats, in place of their filling. There is no control."""

from harness.applications import Application
from harness.commands import run
from harness.gateways import Gateway, logged, start_network
from harness.groups import Group
from harness.timing import wait_for
from harness.verdict import judge


def test_group_begins_on_copies_of_its_founder() -> None:
    start_network()
    group, bob = Group("alice"), Gateway("bob", Application())
    first = group.seats[0]
    first.start(alone=True)
    first.pay(bob, "alone", timeout=20)
    first.stop()
    first.start(once=("--found",))
    first.stop()
    for seat in group.seats[1:]:
        run("cp", "-a", first.state, seat.state)
    for seat in group.seats:
        seat.start()
    group.wait_until_whole()
    group.seats[2].pay(bob, "together", timeout=20)

    def keys():
        return [[it["key"] for it in logged(seat.state)] for seat in group.seats]

    judge(not wait_for(lambda: keys() == [["alone", "together"]] * 3, 10), f"the seats have {keys()}")
