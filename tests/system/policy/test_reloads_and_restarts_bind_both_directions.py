"""Each end's policy binds what the other sends, through reloads and a restart.

Where the two share no path, nothing passes, both ends say why, and a reload ends that. The control has the same policy at
both ends.
"""

import time

from harness.commands import run
from harness.lab import ALICE, ALLOW_ALL, BOB, NORTH, SOUTH, Network, avoiding, reload
from harness.setting import CONTROL, write
from harness.tcp import dial, echo, echoes, server
from harness.timing import wait_for
from harness.verdict import fault, held


def test_reloads_and_restarts_bind_both_directions() -> None:
    network, port = Network(), server(echo)
    files = {
        BOB: write("bob.yaml", avoiding(NORTH)),
        ALICE: write("alice.yaml", avoiding(NORTH) if CONTROL else ALLOW_ALL),
    }
    ends = {BOB: network.serve(port, "--policy", files[BOB])}
    ends[ALICE] = network.connect(ends[BOB], "--policy", files[ALICE])
    ways = {NORTH: "A", SOUTH: "B"}
    rules = "".join(
        "ip saddr {} udp sport {} udp dport {{31100, 31200}} meta length > 1100 counter name {}\n".format(
            *network.router(member, tag).split(":"), tag
        )
        for member in ends
        for tag in ways.values()
    )
    chain = f"chain c {{\n type filter hook input priority 0;\n {rules} }}"
    run("nft", "-f", "-", input=f"table ip count {{\n counter A {{}}\n counter B {{}}\n {chain}\n}}\n")

    def crossed(core):
        """The packets with data that have come through a core since the last call."""
        return int(run("nft", "reset", "counter", "ip", "count", ways[core]).split("packets ")[1].split()[0])

    def must_avoid(core, connection, when):
        crossed(core)
        if not all(echoes(connection, 10, b"x" * 1000) for _ in range(10)):
            fault(f"{when}, the tunnel carries nothing: {ends[ALICE].errors()} {ends[BOB].errors()}")
        if count := crossed(core):
            fault(f"{when}, {count} packets crossed {core}")

    def set_policy(member, text):
        for it in ends if CONTROL else [member]:
            reload(ends[it], files[it], text)
        time.sleep(1)

    first = dial(ends[ALICE])
    must_avoid(NORTH, first, "under the serving end's policy")
    for member, other in (ALICE, BOB), (BOB, ALICE):
        set_policy(other, ALLOW_ALL)
        for core in SOUTH, NORTH:
            set_policy(member, avoiding(core))
            must_avoid(core, first, f"after {member} has reloaded")
    if CONTROL:
        held("nothing crossed what both ends forbid")

    set_policy(ALICE, avoiding(SOUTH))
    crossed(NORTH), crossed(SOUTH)
    second = dial(ends[ALICE])
    if echoes(first, 1, b"x" * 1000) or echoes(second, 1, b"x" * 1000) or crossed(NORTH) + crossed(SOUTH):
        fault("data passed between policies that share no path")
    if not wait_for(lambda: all("policies share no path" in str(it.errors()) for it in ends.values()), 15):
        fault(f"an end does not say that the policies share no path: {ends[ALICE].errors()} {ends[BOB].errors()}")
    set_policy(BOB, ALLOW_ALL)
    for connection in first, second:
        connection.settimeout(10)
        if connection.recv(1000) != b"x" * 1000:
            fault("a connection did not outlast the policies that shared no path")
        must_avoid(SOUTH, connection, "once the policies share a path again")

    # The connecting end is left with a policy that its far end no longer has, and that leaves it no path.
    set_policy(BOB, avoiding(NORTH))
    ends[BOB].kill()
    ends[BOB] = network.serve(port)
    must_avoid(SOUTH, dial(ends[ALICE]), "after the serving end has restarted without its policy")
    held("no data crossed what either end forbids")
