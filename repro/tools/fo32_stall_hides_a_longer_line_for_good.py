"""FO-32: a line comes back longer while the receivers stall, and most payments are refused for good.

The line is out for 0.5 s, and returns 300 ms longer each way, with no loss or queue. The receivers are paused for the next 3 s.
Their first answers make a step of 3 s, which the next ones refute, and the true step is never suspected.
A sender that starts later has no payment refused. In the control no receiver is paused.
"""

import signal
import subprocess
import time
from collections import Counter

from harness import (
    ALICE,
    BIN,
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

RATE, SECONDS, JUDGED_S, PORTS = 100, 40, 10, range(31000, 31004)
network = Network()


def host(member, port):
    command = [BIN / "line_client", "host", network.net(member), f"{network.ip(member)}:{port}"]
    process, lines = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True), []
    print(f"open 0;policy 0 {avoiding(SOUTH).strip()}", file=process.stdin, flush=True)
    process.stdout.readline()
    background(lambda: [lines.append(it.split()) for it in process.stdout])
    return process, lines


def pay(port, receiver, first):
    """Returns the outcomes of the last payments."""
    sleep_until(began + first / RATE)
    sender, said = host(ALICE, port)
    for number in range(first, RATE * SECONDS):
        sleep_until(began + number / RATE)
        print(f"send 0 {BOB},{network.ip(BOB)}:{receiver}/0 {number} 2000 5000", file=sender.stdin, flush=True)
    time.sleep(3)
    return Counter(it[4] for it in said if it[1] == "end" and int(it[2]) >= RATE * (SECONDS - JUDGED_S))


def degrade(keys):
    run(TESSA, "lab", "fault", "--dir", network.dir, f'{{do: degrade, link: "{ALICE}#1", hostile: true, {keys}}}')


receivers, began = [host(BOB, port)[0] for port in PORTS], time.monotonic()
paying, fresh = [background(pay, port, port, 0) for port in PORTS], background(pay, 31010, PORTS[0], 12 * RATE)
time.sleep(4)
degrade("loss: 1")
time.sleep(0.5)
for it in [] if CONTROL else receivers:
    it.send_signal(signal.SIGSTOP)
degrade("delay_ms: 300")
time.sleep(3)
for it in receivers:
    it.send_signal(signal.SIGCONT)
if set(fresh.result()) != {"acknowledged"}:
    unsure(f"the line does not work for a new sender: {fresh.result()}")
outcomes = [dict(it.result()) for it in paying]
summary = f"from 22 to 32 s after the faults, the senders' payments ended {outcomes}"
if any(set(it) != {"acknowledged"} for it in outcomes):
    fault(summary)
held(summary)
