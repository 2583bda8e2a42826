"""FO-34: eight flows overfill a line with a queue of 2.5 s by a third, and many of their payments end unknown.

Two hosts pay four receivers each over their only permitted line, which shrinks to 2 Mbit/s. Past capacity, senders are to be
told "not sent" (M13). failover.md allows 15% unknown in the first 10 s and 2% later, and that for hundreds of flows.
In the control the same payments all go from one host to one receiver.
"""

import random
import subprocess
import time
from collections import Counter

from harness import ALICE, BIN, BOB, CONTROL, SOUTH, TESSA, Network, avoiding, background, fault, held, run, sleep_until

RATE, SIZE, SECONDS, PORTS = 40, 8000, 27, range(31000, 31001 if CONTROL else 31004)
network = Network()


def host(member, port):
    command = [BIN / "line_client", "host", network.net(member), f"{network.ip(member)}:{port}"]
    process, lines = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True), []
    print(f"open 0;policy 0 {avoiding(SOUTH).strip()}", file=process.stdin, flush=True)
    process.stdout.readline()
    background(lambda: [lines.append(it.split()) for it in process.stdout])
    return process, lines


def pay():
    began = time.monotonic()
    for number in range(RATE * SECONDS):
        sleep_until(began + number / RATE)
        to = f"{BOB},{network.ip(BOB)}:{random.choice(PORTS)}/0"
        sender, _ = random.choice(senders)
        print(f"send 0 {to} {number} {SIZE} 5000", file=sender.stdin, flush=True)


def unknown(since, until):
    said = [line for _, lines in senders for line in lines]
    ends = Counter(it[4] for it in said if it[1] == "end" and since < float(it[3]) - shrunk <= until)
    return ends["unknown"] / ends.total()


receivers, senders = [host(BOB, port) for port in PORTS], [host(ALICE, port) for port in PORTS[:2]]
paying = background(pay)
time.sleep(3)
event = f'{{do: degrade, link: "{ALICE}#1", hostile: true, bandwidth_mbit: 2, queue_ms: 2500}}'
run(TESSA, "lab", "fault", "--dir", network.dir, event)
shrunk = time.time()
paying.join()
time.sleep(6)
first, later = unknown(0, 10), unknown(10, SECONDS)
summary = f"{first:.0%} of the payments ended unknown in the first 10 s, and {later:.0%} later"
if first > 0.15 or later > 0.02:
    fault(summary)
held(summary)
