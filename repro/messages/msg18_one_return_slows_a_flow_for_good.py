"""M11, F8, X10: a flow has its speed back once the receiver has room again.

A pays B one payment after another. For 1.5 s another endpoint of A fills B's inbox, so that a payment
is returned and goes again. That puts a turnstile before the session, which is taken away only if
nothing waits at the very moment of a try. A flow that always has its next payment ready never meets
that, and gets one payment through every 100 ms for as long as it lasts. Control: the inbox is half as full.
"""

import time

from harness import CONTROL, A, B, Client, Lab, address, fault, held, tally, unsure

lab = Lab()
receiver, sender, to = Client(lab, B), Client(lab, A, endpoints=3), address(B)
sender.warm((it, to) for it in range(3))


def pay_for(seconds):
    """Returns the payments a second."""
    began, ends = time.time(), []
    while time.time() < began + seconds:
        ends += sender.outcomes([sender.send(0, to, size=1000)])
    if any(it.outcome != "acknowledged" for it in ends):
        unsure(f"not all payments passed: {tally(ends)}")
    return len(ends) / (time.time() - began)


before = pay_for(3)
# A member may hold half of the 64 MiB. The application answers each of these after 4 s.
others = []
for _ in range(27 if CONTROL else 54):
    others += sender.send_all([(1, to)] * 10, size=60_000, timeout=20, hold=4)
    time.sleep(0.02)
others += sender.send_all([(2, to)] * 1000, size=1000, timeout=20, hold=1)
time.sleep(0.7)
while not all(it in sender.ends for it in others):
    pay_for(0.5)
rates = [pay_for(5) for _ in range(4)]
report = f"{before:.0f} payments a second before, and {', '.join(f'{it:.0f}' for it in rates)} in the 20 s after"
if max(rates) < min(before / 2, 12):
    fault(f"the flow stays slow though the inbox is empty: {report}")
held(report)
