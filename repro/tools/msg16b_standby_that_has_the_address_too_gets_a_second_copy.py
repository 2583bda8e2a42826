"""MSG-16: two machines both have a receiver's address, as behind a load balancer, and a payment is saved twice.

The standby is started while the flow is quiet. The active machine saves a payment, and dies before its receipt gets out.
The route moves. The payment must end as unknown, or be saved once (M1).
In the control the standby is started only once the route has moved.
"""

import http.client
import time

from harness import ALICE, CONTROL, WORK, Network, Program, background, fault, held, run, unsure, wait_for

FLOATING = "10.9.0.7"
MACHINES = {"active": "10.9.1", "standby": "10.9.2"}


def on(machine):
    return ("ip", "netns", "exec", machine)


def route_to(machine):
    run(*f"ip route replace {FLOATING} via {MACHINES[machine]}.2".split())


for machine, subnet in MACHINES.items():
    run("ip", "netns", "add", machine)
    run(*f"ip link add {machine} type veth peer name far netns {machine}".split())
    for prefix, device, ip in ((), machine, f"{subnet}.1"), (on(machine), "far", f"{subnet}.2"):
        run(*prefix, "sysctl", "-w", f"net.ipv4.conf.{device}.route_localnet=1", f"net.ipv4.conf.{device}.rp_filter=0")
        run(*prefix, "ip", "addr", "add", f"{ip}/24", "dev", device)
        run(*prefix, "ip", "link", "set", device, "up")
    run(*on(machine), *f"ip addr add {FLOATING}/32 dev far".split())
    run(*on(machine), *f"ip route add default via {subnet}.1".split())
route_to("active")
network = Network()
gateway = Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001")
gateway.first_line()
statuses = []


def receiver(name):
    return network.recv("--out", WORK / name, "--bind", f"{FLOATING}:31000", prefix=on(name))


def pay(body):
    connection = http.client.HTTPConnection("127.0.0.1", 8001)
    connection.request("POST", f"/v1/messages?to={active.address}&timeout=10", body)
    statuses.append(connection.getresponse().status)


def copies(name):
    return sum(it.read_bytes() == b"pay 100" for it in (WORK / name).glob("[0-9]*"))


active = receiver("active")
# After a second of quiet the sender would knock first, and the payment would not leave. So a
# standby that is slow to start is started again.
for _ in range(10):
    pay(b"earlier")
    if statuses[-1] != 200:
        unsure(f"the first payment got {statuses}")
    answered = time.time()
    standby = None if CONTROL else receiver("standby")
    time.sleep(0.1)
    if CONTROL or time.time() - answered < 0.6:
        break
    standby.kill()
    time.sleep(0.5)
network.drop('iifname "active" meta l4proto udp')
payer = background(pay, b"pay 100")
if not wait_for(lambda: copies("active"), 5):
    unsure("the active machine did not get the payment")
active.kill()
route_to("standby")
if CONTROL:
    receiver("standby")
payer.join()
if copies("standby"):
    fault(f"one POST, answered {statuses[-1]}, was saved by the active machine and again by the standby")
held(f"the payment was saved once, and its sender got {statuses[-1]}")
