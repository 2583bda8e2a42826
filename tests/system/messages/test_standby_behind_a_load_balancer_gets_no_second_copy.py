"""A payment is saved once when two machines both have its receiver's address, as behind a load balancer (M1).

The standby is started while the flow is quiet. The active machine saves a payment, and dies before its receipt gets
out. The route moves. In the control the standby is started only once the route has moved.
"""

from harness.commands import run
from messages.standby import FLOATING, pay_across_a_takeover

MACHINES = {"active": "10.9.1", "standby": "10.9.2"}


def on(machine):
    return ("ip", "netns", "exec", machine)


def route_to(machine):
    run(*f"ip route replace {FLOATING} via {MACHINES[machine]}.2".split())


def test_standby_behind_a_load_balancer_gets_no_second_copy() -> None:
    for machine, subnet in MACHINES.items():
        run("ip", "netns", "add", machine)
        run(*f"ip link add {machine} type veth peer name far netns {machine}".split())
        for prefix, device, ip in ((), machine, f"{subnet}.1"), (on(machine), "far", f"{subnet}.2"):
            run(
                *prefix,
                "sysctl",
                "-w",
                f"net.ipv4.conf.{device}.route_localnet=1",
                f"net.ipv4.conf.{device}.rp_filter=0",
            )
            run(*prefix, "ip", "addr", "add", f"{ip}/24", "dev", device)
            run(*prefix, "ip", "link", "set", device, "up")
        run(*on(machine), *f"ip addr add {FLOATING}/32 dev far".split())
        run(*on(machine), *f"ip route add default via {subnet}.1".split())
    route_to("active")
    pay_across_a_takeover({it: on(it) for it in MACHINES}, "active", lambda: route_to("standby"))
