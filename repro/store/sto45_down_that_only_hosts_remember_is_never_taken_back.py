"""A's only link fails. Its replicas sign it down, tell their hosts, and are stopped cleanly. They start after its repair.

F4, F6, B4: A's gateway must use the link again. But a link state is written 4 to 12 s late and not at a stop, and this
one could reach no other member. So the replicas know of no "down" and sign no "up", and the gateway holds it for good.
The control stops the replicas 14 s later.
"""

import json
import subprocess
import time
import urllib.error

from harness import CONTROL, PAGES, TESSA, Network, fault, held, sample, say, tally, unsure, wait_for, wait_for_paths

net = Network()
core, a, b = net.member("K", core=True), net.member("A"), net.member("B")
above_a = net.link(core, a)
net.link(core, b)
net.start()
wait_for_paths(a, b)
address = b.receive()


def pay():
    try:
        answer = json.load(PAGES.open(f"http://127.0.0.1:8001/v1/messages?to={address}&timeout=2", b"pay"))
    except urllib.error.HTTPError as error:
        answer = json.load(error)
    except OSError:
        return None
    return f"{answer['outcome']} {answer.get('reason') or ''}".strip()


command = [TESSA, "gateway", "--net", a.folder, "--listen", "127.0.0.1:8001"]
subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
if wait_for(pay, 10, "the gateway") != "acknowledged":
    unsure("set-up: the first payment failed")
# By then nothing else waits to be written.
time.sleep(14)

above_a.cut()
wait_for(lambda: a.replicas[0].metric("tessa_links_down"), 10, "the signed down")
time.sleep(14 if CONTROL else 1)
for replica in a.replicas:
    replica.stop()
for router in above_a.ends:
    router.heal()
time.sleep(2)
for replica in a.replicas:
    replica.start()
time.sleep(6)
after = sample(pay, 5 if CONTROL else 30, gap=1)
say(f"a new sender at A: {a.send(address)}; /health: {[it.page('health').strip() for it in a.nodes]}")
say(f"the gateway's /health: {PAGES.open('http://127.0.0.1:8001/health').read().decode().strip()}")
if set(after) != {"acknowledged"}:
    fault(f"from 6 s after the restart: {tally(after)}")
held(f"payments after the restart: {tally(after)}")
