"""A machine behind the kernel's NAT, for the networks that live on the test's loopback addresses.

inside 192.168.0.2 --- 192.168.0.1 nat 10.99.0.2 --- 10.99.0.1 the test, with 127.0.0.0/8
"""

import os
import socket
import struct
from contextlib import AbstractContextManager
from pathlib import Path

from .commands import ip, pki, run
from .routers import inside
from .verdict import need

INSIDE_IP, OUTSIDE_IP = "192.168.0.2", "10.99.0.2"
NETLINK_NETFILTER = 12
# IPCTNL_MSG_CT_DELETE that names no connection, with a request for an acknowledgement.
FLUSH = struct.pack("IHHII4x", 20, 0x102, 5, 0, 0)


class Nat:
    """It lets only replies in, and forgets a connection after `memory` seconds of silence.

    Each destination sees another port. Without `translates` it is only a firewall.
    """

    def __init__(self, memory: int, translates: bool = True) -> None:
        ip(
            f"netns attach outside {os.getpid()}",
            "netns add nat",
            "netns add inside",
            "link add nat up type veth peer name wan netns nat",
            "-n nat link add lan up type veth peer name lan netns inside",
            "addr add 10.99.0.1/24 dev nat",
            "-n nat addr add 192.168.0.1/24 dev lan",
        )
        routed = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"
        run("sh", "-ec", routed)
        for space, device, own in ("nat", "wan", OUTSIDE_IP), ("inside", "lan", INSIDE_IP):
            with inside(space):
                run("sh", "-ec", routed)
                ip("link set lo up", "addr del 127.0.0.1/8 dev lo", "addr add 127.0.0.1/32 dev lo")
                ip(f"link set {device} up", f"addr add {own}/24 dev {device}", f"route add default via {own[:-1]}1")
        if not translates:
            ip(f"route add 192.168.0.0/24 via {OUTSIDE_IP}")
        rules = f"""table ip nat {{
            chain leave {{ type nat hook postrouting priority 100; {"oifname wan masquerade fully-random;" * translates} }}
            chain cross {{ type filter hook forward priority 0; ct state invalid drop; iifname wan ct state new drop; }}
            chain enter {{ type filter hook input priority 0; policy drop; }}
        }}"""
        with inside("nat"):
            run("sh", "-ec", "echo 1 > /proc/sys/net/ipv4/ip_forward")
            run("nft", "-f", "-", input=rules)
            timeouts = ("udp_timeout", "udp_timeout_stream", "tcp_timeout_established")
            for name, value in {"tcp_loose": 0, **dict.fromkeys(timeouts, memory)}.items():
                Path(f"/proc/sys/net/netfilter/nf_conntrack_{name}").write_text(str(value))

    def inside(self) -> AbstractContextManager[None]:
        """The programs that this thread starts meanwhile, and the sockets that it opens, are behind the NAT."""
        return inside("inside")

    def renumber(self, side: str) -> None:
        """Gives the "inside" machine, or the "nat" on its outside, another address."""
        device, old = {"nat": ("wan", OUTSIDE_IP), "inside": ("lan", INSIDE_IP)}[side]
        net = old[:-1]
        with inside(side):
            ip(
                f"addr del {old}/24 dev {device}",
                f"addr add {net}3/24 dev {device}",
                f"route replace default via {net}1",
            )

    def flush(self) -> None:
        """Has it forget every mapping."""
        with inside("nat"), socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER) as kernel:
            kernel.send(FLUSH)
            need(struct.unpack_from("i", kernel.recv(4096), 16) == (0,), "the kernel did not flush the NAT's table")


def grant(host: str, member: object) -> None:
    """Makes the folder of a host behind NAT."""
    pki(f"host key --net {host} --out {host}.pub")
    pki(f"host grant {host}.pub --behind-nat --net {member} --out {host}")
