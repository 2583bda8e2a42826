"""A far end that cannot be told of a policy, and goes on sending data, has its connections reset within 5 s.

Connections fill lines of 0.3 Mbit/s both ways. Their fetcher then forbids NORTH, in a list of 2,000 networks. From 7 s on,
no data may come through NORTH while a connection is open. Control: the lines have 30 Mbit/s.
"""

import time

from harness.commands import run
from harness.lab import ALICE, ALLOW_ALL, NORTH, Network, reload
from harness.setting import CONTROL, write
from harness.tcp import dial, echo, echoes, server
from harness.timing import Later
from harness.verdict import judge, need

from .test_reload_on_a_full_line_resets_nothing import download, upload

COUNT, MBIT = 16, 30 if CONTROL else 0.3


def test_untold_end_on_a_full_line_is_reset() -> None:
    def through_north():
        return int(run("nft", "list", "table", "ip", "count").split("packets ")[1].split()[0])

    network, policy, ends = Network(alice_mbit=MBIT), write("policy.yaml", ALLOW_ALL), []
    fetcher = network.connect(network.serve(server(echo)), "--policy", policy)
    ip, port = network.router(ALICE, "A").split(":")
    rule = f"ip saddr {ip} udp sport {port} udp dport 31200 meta length > 700 counter"
    table = f"table ip count {{\n chain c {{\n type filter hook input priority 0;\n {rule}\n }}\n}}\n"
    run("nft", "-f", "-", input=table)
    connections = [dial(fetcher) for _ in range(COUNT)]
    need(all(map(echoes, connections)), "the tunnel does not work")
    for connection in connections:
        connection.settimeout(None)
        Later(upload, connection)
        Later(download, connection, ends)
    time.sleep(5)
    forbidden = [NORTH, *(f"1-ff00:0:{number}" for number in range(1001, 3000))]
    reload(fetcher, policy, f"acl: {[*(f'- {it}' for it in forbidden), '+']}")
    reloaded, first, last = time.monotonic(), through_north(), 0.0
    count = first
    while not ends and time.monotonic() - reloaded < 30:
        if (now := through_north()) > count:
            count, last = now, time.monotonic() - reloaded
        time.sleep(0.2)
    judge(
        last > 7, f"{count - first} packets came through NORTH, until {last:.1f} s; {len(ends)} connections were reset"
    )
