"""A client whose socket the gateway cannot find in its kernel, like one on another machine."""

import socket

from harness.firewall import nft
from harness.gateways import Gateway
from harness.setting import CONTROL, PORTS


def connect(connection: socket.socket, gateway: Gateway) -> None:
    """Through a translated port. In a control, directly."""
    port = next(PORTS)
    nft(
        "table ip distant { chain c { type nat hook output priority -100; "
        f"tcp dport {port} dnat to 127.0.0.1:{gateway.port}; }}; }}"
    )
    connection.connect(("127.0.0.1", gateway.port if CONTROL else port))
