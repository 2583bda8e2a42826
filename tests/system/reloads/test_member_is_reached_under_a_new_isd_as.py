"""A member that restarts with a new ISD-AS and a certificate for it is reached under that number (B4, L6).

Its store still has up segments that end at the old one. The control empties the data folder as well.
"""

import shutil
import time

from harness.setting import CONTROL
from harness.spaces import Network, wait_for_paths
from harness.timing import tally
from harness.verdict import fault, held, say


def test_member_is_reached_under_a_new_isd_as() -> None:
    net = Network()
    core = net.member("K", core=True, replicas=1)
    a, b = net.member("A", replicas=1), net.member("B")
    net.link(core, a), net.link(core, b)
    net.start()
    wait_for_paths(a, b)

    b.stop()
    b.isd_as = "1-ff00:0:99"
    shutil.rmtree(b.folder / "crypto")
    shutil.rmtree(b.folder / "keys")
    for file in ("topology.json", "tessa.json"):
        (b.folder / file).unlink()
    if CONTROL:
        shutil.rmtree(b.folder / "data")
    net.enrol(b)
    core.reload()
    b.start()
    time.sleep(10)
    address = b.receive()
    found = [a.paths(b, "--fresh") for _ in range(2)]
    outcomes = [a.send(address) for _ in range(2)]
    say(f"A to B: {tally(found)}; {tally(outcomes)}")
    refusals = [line for line in core.replicas[0].page("metrics").splitlines() if "refused" in line]
    say(f"at the core: {refusals}")
    say(f"B's /health: {b.replicas[0].page('health').strip()}")
    if not found[-1].paths or outcomes[-1] != "acknowledged":
        fault(f"over 25 s after its restart under the new ISD-AS, B cannot be reached: {outcomes[-1]}")
    held("A found and paid B under its new ISD-AS")
