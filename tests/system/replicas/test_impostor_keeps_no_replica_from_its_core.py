"""A carrier that answers calls in a core's name cannot keep a replica from that core by another carrier (L3).

north and south are children of house, as is bob. alice is a child of both, and north is the faster. north has founded a
domain of its own with house's numbers, which nobody trusts, and hands alice's calls for house to a replica of that.
Her replica then restarts. Control: north drops the calls.
"""

import select
import time
from pathlib import Path

import pytest

from failover.carrier import HUB, NORTH, SOUTH, Packet
from harness import joining
from harness.commands import tessa
from harness.domains import Member, Network
from harness.gateways import MEMBERS
from harness.packets import SCION_PATH, UDP
from harness.process import Program
from harness.segments import isd_as_number
from harness.setting import CONTROL
from harness.stand_ins import udp_socket
from harness.timing import Later, wait
from harness.verdict import judge


def start_impostor() -> Member:
    impostor = Member("impostor", HUB, 99, core=True, replicas=1)
    impostor.is_ca, impostor.settings = True, {"bundles": False}
    joining.enrol(impostor, impostor, joining.found([impostor], [impostor]))
    impostor.describe()
    impostor.export()
    impostor.start(1)
    wait("the impostor's start", impostor.status)
    return impostor


@pytest.mark.long
def test_impostor_keeps_no_replica_from_its_core() -> None:
    def carry() -> None:
        call = None
        while True:
            for end in select.select([near, far, inside], [], [])[0]:
                packet = Packet(data := end.recv(65536))
                is_udp = data[0] >> 4 == 0 and (data[4], data[8]) == (UDP, SCION_PATH)
                if end is far:
                    near.sendto(data, ("127.1.1.2", 50000))
                elif end is inside:
                    if call and is_udp:
                        reply = call.reply(UDP, packet.datagram)
                        near.sendto(reply[:20] + data[20:36] + reply[36:], ("127.1.1.2", 50000))
                elif not (is_hostile and is_udp and data[12:20] == isd_as_number(HUB).to_bytes(8)):
                    far.sendto(data, ("127.1.1.1", 50000))
                elif not CONTROL:
                    call = packet
                    inside.sendto(data, (impostor.ip(11), 30252))

    net, is_hostile, impostor = Network(), False, start_impostor()
    house, north, south = net.add("house", HUB, core=True), net.add("north", NORTH), net.add("south", SOUTH)
    alice, bob = (net.add(it, MEMBERS[it]) for it in ("alice", "bob"))
    for upper, lower in (north, alice), (south, alice), (house, north), (house, south), (house, bob):
        net.link(upper, "child", lower)
    alice.settings = north.settings = {"bundles": False}
    south.settings = {"latency_ms": {"2": 10}}
    near, far = udp_socket(("127.1.1.3", 50000)), udp_socket(("127.1.1.4", 50000))
    # The test stands in for the impostor's router.
    inside = udp_socket((impostor.ip(1), 30042))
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
