"""A < K > B. The link K-B is drained and cut, A's replicas are killed, and the link is repaired.

L10: a gateway in A holds a path that works again, and must use it. While the link forwards but is still drained, it
must not (F4). The control leaves A's replicas running.
"""

import json
import signal
import subprocess
import time
import urllib.error

from harness import CONTROL, PAGES, TESSA, Network, fault, held, sample, tally, unsure, wait_for, wait_for_paths

net = Network()
core = net.member("K", core=True)
a, b = net.member("A"), net.member("B")
net.link(core, a)
above_b = net.link(core, b)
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


command = [TESSA, "gateway", "--net", a.folder, "--listen", "127.0.0.1:8001"]
subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
if wait_for(pay, 10, "the gateway") != "acknowledged":
    unsure("set-up: the first payment failed")
b.settings["drained"] = [above_b.number]
b.reload()
time.sleep(3)
above_b.cut()
time.sleep(8)
if not CONTROL:
    for replica in a.replicas:
        replica.stop(signal.SIGKILL)
for router in above_b.ends:
    router.heal()
time.sleep(6)
if "acknowledged" in (drained := sample(pay, 4)):
    fault(f"expected no payment over the drained link; got {tally(drained)}")
b.settings["drained"] = []
b.reload()
time.sleep(5)
after = sample(pay, 10)
if set(after[1:]) != {"acknowledged"}:
    fault(f"expected payments from 5 s after the repair; got {tally(after)}")
held(f"payments after the repair: {tally(after)}")
