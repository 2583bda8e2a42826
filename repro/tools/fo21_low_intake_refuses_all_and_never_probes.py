"""FO-21: after a burst of loss, a sender refuses every message for 10 s, and sends no packet meanwhile.

Four hosts each send 20 messages of 60 KB a second, with a timeout of 2 s, on lines with no limit. For 8 s
85% of their packets are lost. After that none may be refused as busy (F8, M13). But at the intake's low
rate no message would leave in time, so each is refused before it has cost anything. Then nothing waits,
no probe goes, and no answer can raise the rate. In the control the messages have 100 bytes.
"""

import subprocess
import time
from pathlib import Path

from harness import ALICE, BOB, CONTROL, TESSA, Network, background, fault, held, sleep_until, unsure

RATE, LOSS_S, WATCH_S, EXCUSED_S = 20, 8, 14, 3
SIZE = 100 if CONTROL else 60_000
network = Network()


def host(member, port):
    command = [Path(TESSA).with_name("line_client"), "host", network.net(member), f"{network.ip(member)}:{port}"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("open 0", file=process.stdin, flush=True)
    process.stdout.readline()
    lines = []
    background(lambda: [lines.append(it.split()) for it in process.stdout])
    return process, lines


def pay():
    began = time.monotonic()
    for number in range(1, RATE * (2 + LOSS_S + WATCH_S)):
        sleep_until(began + number / RATE)
        for sender, _ in senders:
            print(f"send 0 {BOB},{network.ip(BOB)}:31000/0 {number} {SIZE} 2000;status", file=sender.stdin, flush=True)


senders, receiver = [host(ALICE, 31001 + it) for it in range(4)], host(BOB, 31000)
paying = background(pay)
time.sleep(2)
loss = network.drop(f"ip daddr {network.ip(BOB)} udp dport 31000 numgen random mod 100 < 85")
time.sleep(LOSS_S)
network.heal(loss)
healed = time.time()
paying.join()
time.sleep(2.5)
lasts = []
for _, said in senders:
    after = [(float(it[3]) - healed, it[4]) for it in said if it[1] == "end" and float(it[3]) > healed]
    if len(after) < RATE * WATCH_S / 2:
        unsure(f"only {len(after)} messages ended")
    failed = [at for at, outcome in after if outcome != "acknowledged"]
    lasts.append(max(failed, default=0))
    packets = [int(it[5]) for it in said if it[1] == "status" and 1 < float(it[0]) - healed < 6]
    print(f"{len(failed)} failed, until {lasts[-1]:.1f} s; {packets[-1] - packets[0]} packets left from 1 s to 6 s")
summary = f"messages failed for {max(lasts):.1f} s after the loss had ended"
if max(lasts) > EXCUSED_S:
    fault(summary)
held(summary)
