"""What `tunnel connect` fetches crosses no network that it forbids.

Control: the serving side forbids it too.
"""

from harness.commands import run
from harness.lab import ALICE, NORTH, Network, avoiding
from harness.setting import CONTROL, write
from harness.tcp import dial, echo, echoes, server
from harness.verdict import fault, held, unsure


def test_download_obeys_its_fetcher() -> None:
    network, policy = Network(), ["--policy", write("policy.yaml", avoiding(NORTH))]
    tunnel = network.connect(network.serve(server(echo), *policy * CONTROL), *policy)
    ip, port = network.router(ALICE, "A").split(":")
    rule = f"ip saddr {ip} udp sport {port} udp dport 31200 meta length > 700 counter"
    run(
        "nft",
        "-f",
        "-",
        input=f"table ip count {{\n chain c {{\n type filter hook input priority 0;\n {rule}\n }}\n}}\n",
    )
    with dial(tunnel) as connection:
        if not all(echoes(connection, 5, b"x" * 900) for _ in range(20)):
            unsure("the tunnel does not work")
    count = int(run("nft", "list", "table", "ip", "count").split("packets ")[1].split()[0])
    (fault if count else held)(f"{count} packets of 20 answers came through {NORTH}")
