"""FO-20: on a line that has become 80 ms longer, payments are refused long after a burst of loss has ended.

A flow sends 200 payments a second on lines with no limit. Its member's links become 80 ms longer, as when
a carrier reroutes them, and for 7 s three packets in four are lost. After that nothing is lost or queued,
so no payment may be refused as busy (F8, M13). But the intake takes the longer way for a queue: it sends
no probes, and no answer raises it. In the control the links keep their length.
"""

import subprocess
import time
from pathlib import Path

from harness import ALICE, BOB, CONTROL, TESSA, Network, background, fault, held, run, sleep_until, unsure

RATE, LOSS_S, WATCH_S, EXCUSED_S = 200, 7, 15, 3
network = Network()


def host(member):
    command = [Path(TESSA).with_name("line_client"), "host", network.net(member), f"{network.ip(member)}:31000"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("open 0", file=process.stdin, flush=True)
    process.stdout.readline()
    lines = []
    background(lambda: [lines.append(it.split()) for it in process.stdout])
    return process, lines


def pay():
    began = time.monotonic()
    for number in range(1, RATE * (3 + LOSS_S + WATCH_S)):
        sleep_until(began + number / RATE)
        print(f"send 0 {BOB},{network.ip(BOB)}:31000/0 {number} 2000 5000", file=sender.stdin, flush=True)


(sender, said), receiver = host(ALICE), host(BOB)
paying = background(pay)
time.sleep(3)
for link in () if CONTROL else (1, 2):
    event = f'{{do: degrade, link: "{ALICE}#{link}", delay_ms: 80, one_way: true, hostile: true}}'
    run(TESSA, "lab", "fault", "--dir", network.dir, event)
loss = network.drop(f"ip daddr {network.ip(BOB)} udp dport 31000 numgen random mod 100 < 75")
time.sleep(LOSS_S)
network.heal(loss)
healed = time.time()
paying.join()
time.sleep(5.5)
after = [(float(it[3]) - healed, it[4]) for it in said if it[1] == "end" and float(it[3]) > healed]
if len(after) < RATE * WATCH_S / 2:
    unsure(f"only {len(after)} payments ended")
failed = [at for at, outcome in after if outcome != "acknowledged"]
summary = f"{len(failed)} payments failed after the loss had ended, the last {max(failed, default=0):.1f} s after"
if max(failed, default=0) > EXCUSED_S:
    fault(summary)
held(summary)
