"""STO-37: A < K = L > B. The link L-B is cut, K's replicas are killed, and the link is repaired and signed up.

L10, F6: a gateway in A holds a path that works again, and must use it. It does so only if A's replicas die too.
The control leaves K's replicas running.
"""

import json
import signal
import subprocess
import time
import urllib.error

from harness import CONTROL, PAGES, TESSA, Network, fault, held, sample, tally, unsure, wait_for, wait_for_paths

net = Network()
near, far = net.member("K", core=True), net.member("L", core=True)
a, b = net.member("A"), net.member("B")
net.link(near, a)
net.link(near, far)
above_b = net.link(far, b)
net.start()
wait_for_paths(a, b)
address = b.receive()


def pay():
    try:
        return json.load(PAGES.open(f"http://127.0.0.1:8001/v1/messages?to={address}&timeout=2", b"pay"))["outcome"]
    except urllib.error.HTTPError as error:
        return json.load(error)["outcome"]
    except OSError:
        return None


def kill(member):
    for replica in member.replicas:
        replica.stop(signal.SIGKILL)


command = [TESSA, "gateway", "--net", a.folder, "--listen", "127.0.0.1:8001"]
subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
if wait_for(pay, 10, "the gateway") != "acknowledged":
    unsure("set-up: the first payment failed")
above_b.cut()
time.sleep(8)
if not CONTROL:
    kill(near)
for router in above_b.ends:
    router.heal()
time.sleep(7)
after = sample(pay, 5 if CONTROL else 25)
if set(after[1:]) != {"acknowledged"}:
    kill(a)
    time.sleep(6)
    fault(f"from 7 s after the repair: {tally(after)}; once A's replicas were dead too: {tally(sample(pay, 3))}")
held(f"payments after the repair: {tally(after)}")
