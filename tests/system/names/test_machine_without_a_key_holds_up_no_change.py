"""A machine in the bank's network, with no key or grant, asks each replica for the turn to change names 500 times a second.

The member's own `tessa name publish` must still get through. Control: the machine is connected, and asks nothing.
"""

import socket
import struct
import time

from harness.commands import call
from harness.setting import CONTROL
from harness.timing import Later
from harness.verdict import judge, say
from names.changing import publish, start

# Envelope { names: { turn: true } }
TURN = struct.pack(">I", 4) + b"\x62\x02\x38\x01"


def test_machine_without_a_key_holds_up_no_change() -> None:
    def keep_asking(replica):
        line = socket.create_connection((replica.ip, 30252), source_address=(stranger, 0))
        line.sendall(b"tessa\x02")
        while not CONTROL:
            line.sendall(TURN)
            line.recv(4096)
            time.sleep(0.002)
        time.sleep(100)

    net, house, bank, payer = start()
    stranger = f"10.{bank.number}.0.101"
    call("ip", "addr", "add", f"{stranger}/24", "dev", f"lan{bank.number}")
    for replica in bank.replicas:
        Later(keep_asking, replica)
        time.sleep(0.5)
    done = publish(bank, "payments", "bank")
    say(f"/health: {[it.health() for it in bank.replicas]}")
    judge(done.returncode, done.stdout, "the name was published")
