"""FO-27: a line drops out for half a second and comes back longer, and most payments are refused from then on.

Three hosts each send 200 payments a second on a line with no limit. The line is rerouted: it loses everything for 0.5 s, and is
then 150 ms longer each way. A step "that comes with a silence" is not taken for a queue (failover.md), so no payment may
be refused as busy (F8). But this one is, and the window never grows again. In the control the step comes with no loss.
"""

import time

from harness import ALICE, BOB, CONTROL, SOUTH, LabHost, Network, background, fault, held, sleep_until, unsure

RATE, WATCH_S, EXCUSED_S = 200, 30, 20
network = Network()


def pay():
    began = time.monotonic()
    for number in range(1, RATE * (4 + WATCH_S)):
        sleep_until(began + number / RATE)
        for sender in senders:
            sender.pay(receiver, number, 2000)


senders = [LabHost(network, ALICE, 31001 + it, SOUTH) for it in range(3)]
receiver = LabHost(network, BOB, 31000, SOUTH)
paying = background(pay)
time.sleep(3)
if not CONTROL:
    network.degrade(f"{ALICE}#1", "loss: 1, for_s: 0.5")
    time.sleep(0.5)
network.degrade(f"{ALICE}#1", "delay_ms: 150")
rerouted = time.time()
paying.join()
time.sleep(2)
ends = [it.ends(rerouted + EXCUSED_S) for it in senders]
if min(map(len, ends)) < RATE * (WATCH_S - EXCUSED_S) / 2:
    unsure("too few payments ended")
refused = [round(100 * sum(it[5] == "Busy" for it in lines) / len(lines)) for lines in ends]
summary = f"from {EXCUSED_S} s after the reroute, the senders refused {refused} percent of their payments as busy"
if max(refused) > 10:
    fault(summary)
held(summary)
