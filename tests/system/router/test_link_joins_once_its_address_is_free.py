"""A link joins promptly once its address is free.

Twelve links between two routers, whose local addresses are taken at the start and freed one by one. Each must be up
within 500 ms; 650 ms pass here, and one straggler. Control: the addresses are free from the start.
"""

import time

from harness.packets import one_hop
from harness.routers import Member, link
from harness.setting import CONTROL
from harness.stand_ins import Host, udp_socket
from harness.timing import within
from harness.verdict import fault, held, need


def test_link_joins_once_its_address_is_free() -> None:
    numbers = range(1, 13)

    def links(own, other):
        return [
            {
                str(each): link(own, other, f"127.0.0.{own}:{51000 + each}", f"127.0.0.{other}:{51000 + each}")[
                    str(other)
                ]
            }
            for each in numbers
        ]

    squatters = {each: udp_socket(("127.0.0.1", 51000 + each)) for each in numbers if not CONTROL}
    far, near = Member(2, *links(2, 1)).start(), Member(1, *links(1, 2)).start()
    time.sleep(4)
    need(CONTROL or "cannot use" in near.page("/health"), "no alarm names the taken addresses")

    delays = []
    for each in numbers:
        if not CONTROL:
            squatters[each].close()
        delays.append(round(1000 * (within(10, lambda: near.state(each) == "up", gap=0.01) or 10)))
        time.sleep(0.13 * each % 0.9)
    sender, receiver = Host(near), Host(far)
    for each in numbers:
        sender.send(receiver, one_hop(near, each), b"payment")
    need(within(2, lambda: len(receiver.data()) == len(numbers), gap=0.02), "not every link carries a packet")
    said = f"the links were up {sorted(delays)} ms after their addresses became free"
    fault(said + ", where 500 are promised") if sorted(delays)[-2] > 650 else held(said)
