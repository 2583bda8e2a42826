"""After a link's repair, a gRPC answer has its saved segment or is marked partial.

A stock daemon keeps an answer for 5 minutes. Control: nobody has asked while the link was down.
"""

import time

from harness.machines import Network
from harness.segments import ANY_CORE, ask
from harness.setting import CONTROL
from harness.timing import wait
from harness.verdict import judge_faults, need


def test_grpc_answer_has_a_repaired_link() -> None:
    net = Network()
    house, bank, shop = net.member("house"), net.member("bank"), net.member("shop")
    _, other, line = net.link(house, bank), net.link(house, shop), net.link(house, shop)
    net.enrol().start()
    wait("both segments", lambda: len(ask(house.replicas[0].addr, ANY_CORE, shop.ia, True).segments) == 2)
    net.cut(line)
    time.sleep(7)
    if not CONTROL:
        need(ask(bank.replicas[0].addr, ANY_CORE, shop.ia, False).segments == {(other,)}, "no answer during the cut")
    net.mend(line)
    wait("the repair", lambda: not any(it.replicas[0].status()["links_down"] for it in net.members))
    time.sleep(15)
    answer = ask(bank.replicas[0].addr, ANY_CORE, shop.ia, False)
    judge_faults(
        answer.whole and (line,) not in answer.segments and f"15 s after link {line} was signed up: {answer}",
        f"the answer is {answer}",
    )
