"""MSG-16: a receiver's address floats to a standby, as with keepalived, and a payment is saved twice.

The standby is started while the flow is quiet. It binds the address without holding it
(ip_nonlocal_bind). The active machine saves a payment, and dies before its receipt gets out. The
address moves. The payment must end as unknown, or be saved once (M1). But the standby's welcome says
that it has been open since before the payment left, and the sender takes that as proof that nobody
has it (`never_arrived_from` in endpoint/engine/channel.rs).
In the control the standby is started only once the address has moved.
"""

import http.client
import time

from harness import ALICE, CONTROL, WORK, Network, Program, background, fault, held, run, unsure, wait_for

FLOATING = "10.9.0.7"
ACTIVE = ("ip", "netns", "exec", "active")

run("ip", "netns", "add", "active")
run(*"ip link add near type veth peer name far netns active".split())
for prefix, device, ip in ((), "near", "10.9.0.1"), (ACTIVE, "far", FLOATING):
    run(*prefix, "sysctl", "-w", f"net.ipv4.conf.{device}.route_localnet=1", "net.ipv4.ip_nonlocal_bind=1")
    run(*prefix, "ip", "addr", "add", f"{ip}/24", "dev", device)
    run(*prefix, "ip", "link", "set", device, "up")
run(*ACTIVE, *"ip route add default via 10.9.0.1".split())
network = Network()
gateway = Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001")
gateway.first_line()
statuses = []


def receiver(name, **how):
    return network.recv("--out", WORK / name, "--bind", f"{FLOATING}:31000", **how)


def pay(body):
    connection = http.client.HTTPConnection("127.0.0.1", 8001)
    connection.request("POST", f"/v1/messages?to={active.address}&timeout=10", body)
    statuses.append(connection.getresponse().status)


def copies(name):
    return sum(it.read_bytes() == b"pay 100" for it in (WORK / name).glob("[0-9]*"))


active = receiver("active", prefix=ACTIVE)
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
network.drop('iifname "near" meta l4proto udp')
payer = background(pay, b"pay 100")
if not wait_for(lambda: copies("active"), 5):
    unsure("the active machine did not get the payment")
active.kill()
run(*"ip addr add".split(), f"{FLOATING}/32", "dev", "lo")
if CONTROL:
    receiver("standby")
payer.join()
if copies("standby"):
    fault(f"one POST, answered {statuses[-1]}, was saved by the active machine and again by the standby")
held(f"the payment was saved once, and its sender got {statuses[-1]}")
