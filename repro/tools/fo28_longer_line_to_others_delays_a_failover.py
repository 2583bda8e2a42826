"""FO-28: the line to one member grows longer, and a flow to another member then needs over 1 s to leave a hostile router.

Each of three hosts pays 20 receivers in SOUTH over its only permitted line there, and one in BOB over NORTH. The first line grows by
400 ms each way, with no loss or queue. Its late answers make a host think itself swamped. Then BOB's router
towards NORTH drops all messages. A cached path avoids both faults, so no payment to BOB may take over 1 s (B6, F1).
In the control the first line keeps its length.
"""

import subprocess
import time
from pathlib import Path

from harness import (
    ALICE,
    BOB,
    CONTROL,
    NORTH,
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

RATE, SECONDS, OTHERS = 25, 10, range(31001, 31021)
network = Network()


def host(member, port):
    command = [Path(TESSA).with_name("line_client"), "host", network.net(member), f"{network.ip(member)}:{port}"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print(f"open 0 1;policy 1 {avoiding(NORTH).strip()}", file=process.stdin, flush=True)
    process.stdout.readline()
    lines = []
    background(lambda: [lines.append(it.split()) for it in process.stdout])
    return process, lines


def pay(sender, first):
    began = time.monotonic()
    for number in range(first, first + RATE * SECONDS):
        print(f"send 0 {BOB},{network.ip(BOB)}:31000/0 {number} 200 5000", file=sender.stdin)
        for place, port in enumerate(OTHERS):
            sleep_until(began + (number - first + place / len(OTHERS)) / RATE)
            print(
                f"send 1 {SOUTH},{network.ip(SOUTH)}:{port}/0 {port * 10_000 + number} 200 5000",
                file=sender.stdin,
                flush=True,
            )


def degrade(link, keys):
    run(TESSA, "lab", "fault", "--dir", network.dir, f'{{do: degrade, link: "{link}", hostile: true, {keys}}}')


receivers = [host(SOUTH, port) for port in OTHERS]
senders, (receiver, heard) = [host(ALICE, 31000 + it) for it in range(3)], host(BOB, 31000)
paying = [background(pay, sender, 1 + 1000 * place) for place, (sender, _) in enumerate(senders)]
time.sleep(4)
if not CONTROL:
    degrade(f"{ALICE}#2", "delay_ms: 400")
time.sleep(1.4)
failed = time.time()
ip, port = network.router(BOB, "A").split(":")
network.drop(f"ip saddr {ip} udp sport {port} udp dport 31000")
for it in paying:
    it.join()
time.sleep(3)
said = [line for _, lines in senders for line in lines]
sent = {it[2]: float(it[3]) for it in said if it[1] == "end" and int(it[2]) < 10_000 and float(it[3]) > failed}
got = {it[2]: float(it[0]) for it in heard if it[1] == "got"}
if len(sent) < RATE:
    unsure(f"only {len(sent)} payments ended")
slowest = max(got.get(number, float("inf")) - at for number, at in sent.items())
summary = f"the slowest payment to BOB took {slowest:.2f} s"
if slowest > 1:
    fault(summary)
held(summary)
