"""B6, F3: a flow that has left a hostile link stays off it, whatever harmless warnings routers send.

The fast link is silent for a moment and then hostile, so a flow leaves it. Two seconds later the slow
link holds its packets up by 80 ms for a moment. It loses nothing, but its router warns the sender. Only
probes refute a notice on the current path, and none goes, so thousands of answered payments leave it
standing. The older notice on the hostile link lapses first, after 10 s, and a path without a notice
comes before any with one. The control leaves the second hiccup out.
"""

import time

from harness import CONTROL, Lab, outcomes, slowest, two_lines, unsure, verdict

lab = Lab(two_lines(103, 113))
lab.await_paths(111, 120, 2)
sender, receiver = lab.host(111), lab.host(120)
sender.connect(receiver.address())
sender.flow(receiver.address(), 250, sizes=[1100], regular=True)
time.sleep(3)
began = lab.fault("cut", "110#1", for_s=0.3)
time.sleep(0.3)
lab.hostile("110#1")
time.sleep(2)
if not CONTROL:
    lab.fault("degrade", "110#2", delay_ms=80, for_s=0.1)
time.sleep(13)

messages = lab.settled(sender)
if sum(it.kind == "Acknowledged" for it in messages) < 4000:
    unsure(f"the flow did not run: {outcomes(messages)}")
again = sorted(at - began for it in messages for at, ends in it.left if "110#1" in ends and at > began + 5)
verdict(
    again,
    "no payment on the hostile link after the first second",
    f"{len(again)} packets of payments took it again"
    + (f", from {again[0]:.1f} to {again[-1]:.1f} s after it failed" if again else "")
    + f"; the slowest delivery took {slowest(messages):.2f} s",
)
