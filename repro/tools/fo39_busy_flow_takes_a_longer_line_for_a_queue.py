"""FO-39: a line grows by 105 ms each way with no loss, and busy flows are refused for as long as watched.

Three hosts each send 1,000 payments a second on a line with no limit, so none may be refused as busy (F8).
It does not show in every run. In the control the line keeps its length.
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

RATE, WATCH_S, EXCUSED_S = 1000, 12, 6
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
    for number in range(1, RATE * (4 + WATCH_S)):
        sleep_until(began + number / RATE)
        for sender, _ in senders:
            print(f"send 0 {BOB},{network.ip(BOB)}:31000/0 {number} 2000 5000", file=sender.stdin, flush=True)


def degrade(keys):
    run(TESSA, "lab", "fault", "--dir", network.dir, f'{{do: degrade, link: "{BOB}#1", hostile: true, {keys}}}')


senders, receiver = [host(ALICE, 31001 + it) for it in range(3)], host(BOB, 31000)
paying = background(pay)
time.sleep(3)
if not CONTROL:
    degrade("delay_ms: 105")
rerouted = time.time()
paying.join()
time.sleep(5)
ends = [[it for it in said if it[1] == "end" and float(it[3]) > rerouted + EXCUSED_S] for _, said in senders]
if min(map(len, ends)) < RATE * (WATCH_S - EXCUSED_S) / 2:
    unsure("too few payments ended")
refused = [round(100 * sum(it[5] == "Busy" for it in lines) / len(lines)) for lines in ends]
summary = f"from {EXCUSED_S} s after the reroute, the senders refused {refused} percent of their payments as busy"
if max(refused) > 10:
    fault(summary)
held(summary)
