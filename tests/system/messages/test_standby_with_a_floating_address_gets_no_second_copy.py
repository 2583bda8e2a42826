"""A payment is saved once when its receiver's address floats to a standby, as with keepalived (M1).

The standby is started while the flow is quiet. It binds the address without holding it (ip_nonlocal_bind). The active
machine saves a payment, and dies before its receipt gets out. The address moves. In the control the standby is started
only once the address has moved.
"""

from harness.commands import run
from messages.standby import FLOATING, pay_across_a_takeover

ACTIVE = ("ip", "netns", "exec", "active")


def test_standby_with_a_floating_address_gets_no_second_copy() -> None:
    run("ip", "netns", "add", "active")
    run(*"ip link add near type veth peer name far netns active".split())
    for prefix, device, ip in ((), "near", "10.9.0.1"), (ACTIVE, "far", FLOATING):
        run(*prefix, "sysctl", "-w", f"net.ipv4.conf.{device}.route_localnet=1", "net.ipv4.ip_nonlocal_bind=1")
        run(*prefix, "ip", "addr", "add", f"{ip}/24", "dev", device)
        run(*prefix, "ip", "link", "set", device, "up")
    run(*ACTIVE, *"ip route add default via 10.9.0.1".split())
    pay_across_a_takeover(
        {"active": ACTIVE, "standby": ()}, "near", lambda: run(*f"ip addr add {FLOATING}/32 dev lo".split())
    )
