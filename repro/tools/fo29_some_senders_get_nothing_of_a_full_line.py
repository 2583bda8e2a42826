"""FO-29: on a full line some senders get next to nothing for as long as it is full, while others pay at their whole rate.

20 hosts each offer 10 payments of 1 KB a second to a line that carries about half of that, with a queue of 500 ms.
"Senders share a line equally" (F8). In the control the line has room for all.
"""

import subprocess
import time
from pathlib import Path

from harness import (
    ALICE,
    BOB,
    CONTROL,
    SOUTH,
    TESSA,
    Network,
    avoiding,
    background,
    fault,
    held,
    run,
    sleep_until,
    unsure,
)

SENDERS, RATE, WATCH_S, EXCUSED_S = 20, 10, 40, 20
network = Network()


def host(member, port):
    command = [Path(TESSA).with_name("line_client"), "host", network.net(member), f"{network.ip(member)}:{port}"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print(f"open 0;policy 0 {avoiding(SOUTH).strip()}", file=process.stdin, flush=True)
    process.stdout.readline()
    lines = []
    background(lambda: [lines.append(it.split()) for it in process.stdout])
    return process, lines


def pay():
    began = time.monotonic()
    for number in range(1, RATE * (2 + WATCH_S)):
        for place, (sender, _) in enumerate(senders):
            sleep_until(began + (number + place / SENDERS) / RATE)
            print(f"send 0 {BOB},{network.ip(BOB)}:31000/0 {number} 1000 5000", file=sender.stdin, flush=True)


senders, receiver = [host(ALICE, 31001 + it) for it in range(SENDERS)], host(BOB, 31000)
paying = background(pay)
time.sleep(2)
line = f"bandwidth_mbit: {4 if CONTROL else 0.8}, queue_ms: 500"
run(TESSA, "lab", "fault", "--dir", network.dir, f'{{do: degrade, link: "{ALICE}#1", hostile: true, {line}}}')
since = time.time() + EXCUSED_S
paying.join()
time.sleep(5.5)
ends = [[it[4] for it in said if it[1] == "end" and float(it[3]) > since] for _, said in senders]
if min(map(len, ends)) < RATE * (WATCH_S - EXCUSED_S) / 2:
    unsure("too few payments ended")
paid = sorted(it.count("acknowledged") for it in ends)
unknown = 100 * sum(it.count("unknown") for it in ends) / sum(map(len, ends))
summary = f"from {EXCUSED_S} to {WATCH_S} s the senders had {paid} payments acknowledged; {unknown:.0f}% ended unknown"
if paid[0] < sum(paid) / SENDERS / 10:
    fault(summary)
held(summary)
