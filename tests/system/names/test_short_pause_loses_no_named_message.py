"""EP-5: a name has one running instance, and a standby of weight 0 that is switched off. The running one pauses for 1.5 s.
`tessa send NAME --timeout 10` gives it up after 1 s, spends the other 9 s on the standby, and says "not sent".

In the control the same file goes to the running instance's address, through the same pause.
"""

import time

from harness.commands import run
from harness.lab import BOB, NORTH, Network
from harness.setting import CONTROL, TESSA, write
from harness.timing import wait_for
from harness.verdict import fault, held

NAME = "payments@BANKDEFF"


def test_short_pause_loses_no_named_message() -> None:
    network, file = Network(), write("payment", "pay 100")
    running, standby = network.recv("--bind", f"{network.ip(BOB)}:31100"), f"{BOB},{network.ip(BOB)}:31101/0=0"
    run(TESSA, "name", "give", "BANKDEFF", BOB, "--net", network.net(NORTH))
    run(TESSA, "name", "publish", NAME, running.address, standby, "--ahead", "--net", network.net(BOB))
    wait_for(lambda: network.send(NAME, file).wait() == 0, 30, "a first payment by name")

    running.signal("STOP")
    began, send = time.monotonic(), network.send(running.address if CONTROL else NAME, file, "--timeout", 10)
    time.sleep(1.5)
    running.signal("CONT")
    if send.wait():
        fault(f"the instance was back after 1.5 s, but after {time.monotonic() - began:.1f} s: {send.said()}")
    held(f"acknowledged after {time.monotonic() - began:.1f} s")
