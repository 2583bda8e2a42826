"""If only the parent gives a link an `mtu` of 1280, the child gets a path or is told the cause (O6, L6).

The child has 1472. Control: both have 1280.
"""

from harness.machines import Network
from harness.setting import CONTROL
from harness.timing import within
from harness.verdict import judge_faults, say


def test_smaller_mtu_at_the_parent_works_or_is_named() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    link = net.link(house, bank)
    for end in (house, bank) if CONTROL else (house,):
        end.interfaces[link][1]["mtu"] = 1280
    net.enrol().start(healthy=False)
    has_path = within(30, lambda: bank.paths(house))
    said = [it.health() for it in net.nodes] + [it.doctor()[1] for it in net.members]
    say(said)
    judge_faults(
        not (has_path or "mtu" in str(said).lower())
        and f"the bank has no path after 30 s, and nothing names the cause: {said[-1]!r}",
        "the bank has a path, or the cause is named",
    )
