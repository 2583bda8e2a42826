"""A carrier that forges refusals cannot keep a replica from its core by another carrier (L3).

north and south are children of house, as is bob. alice is a child of both, and north is the faster. It drops what her
replica sends to members beyond it, and answers each call with QUIC's "other version". Her replica then restarts.
Control: north only drops.
"""

import select
import time
from pathlib import Path

import pytest

from failover.carrier import HUB, NORTH, SOUTH, Packet
from harness.commands import tessa
from harness.domains import Network
from harness.gateways import MEMBERS
from harness.packets import SCION_PATH, UDP
from harness.process import Program
from harness.segments import isd_as_number
from harness.setting import CONTROL
from harness.stand_ins import udp_socket
from harness.timing import Later, wait
from harness.verdict import judge

TO_DIALLER = 0x18


def refusal(call: Packet) -> bytes:
    """A Version Negotiation packet (RFC 9000, section 17.2.1), in the name of the member that was called."""
    head, quic = call.datagram[8:19], call.datagram[19:]
    theirs = quic[5 : 6 + quic[5]]
    ours = quic[5 + len(theirs) :][: 1 + quic[5 + len(theirs)]]
    reply = call.udp_reply(
        30252, bytes([TO_DIALLER]) + head[1:] + b"\xc0\0\0\0\0" + ours + theirs + b"\x0a\x1a\x2a\x3a"
    )
    return reply[:20] + call.data[12:20] + reply[28:]


@pytest.mark.long
def test_forged_refusals_keep_no_replica_from_its_core() -> None:
    def carry() -> None:
        while True:
            for end in select.select([near, far], [], [])[0]:
                packet = Packet(data := end.recv(65536))
                is_transit = (data[4], data[8]) == (UDP, SCION_PATH) and data[12:20] != isd_as_number(NORTH).to_bytes(8)
                if end is far:
                    near.sendto(data, ("127.1.1.2", 50000))
                elif not (is_hostile and is_transit):
                    far.sendto(data, ("127.1.1.1", 50000))
                elif not CONTROL and packet.kind >> 4 == 1 and packet.datagram[19] & 0xB0 == 0x80:
                    near.sendto(refusal(packet), ("127.1.1.2", 50000))

    net, is_hostile = Network(), False
    house, north, south = net.add("house", HUB, core=True), net.add("north", NORTH), net.add("south", SOUTH)
    alice, bob = (net.add(it, MEMBERS[it]) for it in ("alice", "bob"))
    for upper, lower in (north, alice), (south, alice), (house, north), (house, south), (house, bob):
        net.link(upper, "child", lower)
    alice.settings = north.settings = {"bundles": False}
    south.settings = {"latency_ms": {"2": 10}}
    near, far = udp_socket(("127.1.1.3", 50000)), udp_socket(("127.1.1.4", 50000))
    for member, end in (alice, near), (north, far):
        member.interfaces["1"]["underlay"]["remote"] = "%s:%d" % end.getsockname()
    Later(carry)
    net.found(house)
    net.start()
    wait("paths", lambda: alice.reaches(bob, [north, south]))
    address = Program("recv", "--net", "bob").first_line()

    is_hostile = True
    alice.stop(1)
    alice.start(1)
    time.sleep(10)
    Path("payment").write_text("pay 100")
    done = tessa(f"send {address} payment --net alice --timeout 30", check=False)
    judge(done.returncode, f"10 to 40 s after the restart: {done.stdout}; /health: {alice.page('/health')}")
