"""OP-28: if only the parent gives a link an `mtu` of 1280, the child never gets a path.

Breaks O6 and L6: both ends' /health say ok, and doctor says that the neighbour's replicas are silent.
Trigger: the parent has 1280, and the child 1472. Control: both have 1280.
Cause: the dialling end decides from its own `mtu` whether to halve its datagrams. The answers are
then too big for the parent's router, and nothing acts on its "packet too big".
"""

from harness import CONTROL, Network, main, say, verdict, within


def script():
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    link = net.link(house, bank)
    for end in (house, bank) if CONTROL else (house,):
        end.interfaces[link][1]["mtu"] = 1280
    net.enrol().start(healthy=False)
    has_path = within(30, lambda: bank.paths(house))
    said = [it.health() for it in net.nodes] + [it.doctor()[1] for it in net.members]
    say(said)
    verdict(
        not (has_path or "mtu" in str(said).lower())
        and f"the bank has no path after 30 s, and nothing names the cause: {said[-1]!r}",
        "the bank has a path, or the cause is named",
    )


main(script)
