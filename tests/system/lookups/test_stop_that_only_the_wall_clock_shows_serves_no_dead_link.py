"""A replica whose machine was stopped serves no link that was revoked meanwhile.

K and L are cores. A hangs below M, which is 80 ms from both. B has several links to K. The machine of A's only replica
is stopped for 9 s, as by a hypervisor: packets to it are lost, its wall clock is right afterwards, and its monotonic clocks
leave the stop out. One of B's links is cut as the stop begins. Promise 4: no lookup that starts 5 s later returns that
link, however long a replica stalls. Control: every clock counts the stop.
"""

import json
import os
import signal
import time
from pathlib import Path

import pytest

from harness.clocks import Hook
from harness.commands import call, run
from harness.firewall import drop, drop_towards, heal
from harness.process import Process, daemon
from harness.setting import CONTROL, FULL, TESSA, WORK, write
from harness.timing import Later, sample, sleep_until, wait_for
from harness.verdict import fault, held, need, say

K, L, M, A, B = "1-1", "1-2", "1-3", "1-4", "1-5"
STOP_SECONDS = 9
# K's interfaces of the links that are cut, one for each stop. About one stop in three shows the fault.
CUT = range(11, 25 if FULL else 17)
TOPOLOGY = f"""
ASes:
  "{K}": {{core: true, replicas: 1}}
  "{L}": {{core: true, replicas: 1}}
  "{M}": {{cert_issuer: "{K}", replicas: 1}}
  "{A}": {{cert_issuer: "{K}", replicas: 1}}
  "{B}": {{cert_issuer: "{K}", replicas: 1}}
links:
  - {{a: "{K}-A#1", b: "{M}-A#1", linkAtoB: CHILD, latency_ms: 80}}
  - {{a: "{L}-A#3", b: "{M}-A#3", linkAtoB: CHILD, latency_ms: 80}}
  - {{a: "{K}-A#4", b: "{L}-A#4", linkAtoB: CORE}}
  - {{a: "{M}-A#2", b: "{A}-A#2", linkAtoB: CHILD}}
""" + "".join(f'  - {{a: "{K}-A#{it}", b: "{B}-A#{it}", linkAtoB: CHILD}}\n' for it in (10, *CUT))


@pytest.mark.long
def test_stop_that_only_the_wall_clock_shows_serves_no_dead_link() -> None:
    run(TESSA, "lab", "up", write("five.topo", TOPOLOGY), "--dir", WORK / "lab")
    lab = json.loads((WORK / "lab" / "lab.json").read_text())
    folder, node = lab["networks"][A]["dir"], next(it for it in lab["nodes"] if it["name"] == f"{A}/control-1")
    os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGKILL)
    time.sleep(0.5)
    hidden = Hook("stop", "if (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE) time->tv_sec -= *dial;")
    server = Process()
    server.launch(*daemon("control-1", folder), stderr=WORK / "server.log", env=hidden.env)
    time.sleep(5)

    def is_listed(interface: int) -> bool:
        done = call(TESSA, "paths", B, "--net", folder, "--json", "--timeout", 1, check=False)
        paths = json.loads(done.stdout or "{}").get("paths", [])
        return any(path["hops"][-2]["egress"] == interface for path in paths)

    def listed_after(interface: int, cut_at: float) -> float | None:
        began = time.monotonic() - cut_at
        return began if is_listed(interface) else None

    for number, interface in enumerate(CUT, 1):
        wait_for(lambda: is_listed(interface), 20, "the link in a listing")
        need(all(sample(lambda: is_listed(interface), 3, 0.1)), "a listing lacked the link before its cut")
        link = next(it for it in lab["links"] if it["a"] == f"{K}#{interface}")
        server.signal("STOP")
        stopped_at = time.monotonic()
        lost = drop(f"ip daddr {node['grpc'].split(':')[0]} udp dport {node['grpc'].split(':')[1]}")
        drop_towards(link["a_addr"].split(":"), link["b_addr"].split(":"))
        cut_at = time.monotonic()
        sleep_until(stopped_at + STOP_SECONDS)
        heal(lost)
        hidden.set(0 if CONTROL else number * STOP_SECONDS)
        server.signal("CONT")
        asked = sample(lambda: Later(listed_after, interface, cut_at), 1, 0.025)
        served = [round(it, 2) for it in (later.result() for later in asked) if it]
        say(f"cut {number}: {len(served)} of {len(asked)} listings had the dead link, at {served[:1] + served[-1:]} s")
        if served:
            fault(f"{len(served)} listings had a dead link, up to {served[-1]:.1f} s after its cut, at stop {number}")
    held(f"no listing had a dead link after {len(CUT)} stops")
