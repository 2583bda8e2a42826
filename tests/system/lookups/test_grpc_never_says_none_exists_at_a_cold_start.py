"""No gRPC answer says at a cold start that no segment exists.

A network starts from empty disks, and B, a child of both cores, comes up 3 s after the others. L7, X8: status 0 with no
segments and no `tessa-partial` means that none exists. It must not be said at a cold start of a pair that is about to
have segments. The control asks only once beaconing is done.
"""

import threading

from harness.segments import ANY_CORE
from harness.setting import CONTROL
from harness.spaces import Network, must_send, wait_for_paths, wait_for_segments
from harness.timing import sample, tally
from harness.verdict import fault, held, say


def test_grpc_never_says_none_exists_at_a_cold_start() -> None:
    net = Network()
    k1, k2 = net.member("K1", core=True), net.member("K2", core=True)
    a, b = net.member("A"), net.member("B")
    net.link(k1, k2), net.link(k1, a), net.link(k1, b), net.link(k2, b)
    net.make_keys()
    questions = [(at, first, last) for at in (k1, a) for first, last in ((ANY_CORE, b), (k1, b), (k2, b), (k1, k2))]
    questions.append((a, a, ANY_CORE))
    results = {}

    def keep_asking(at, first, last):
        results[at, first, last] = sample(lambda: at.replicas[0].ask(first, last), 8, gap=0.03)

    askers = [threading.Thread(target=keep_asking, args=it) for it in questions]
    for member in (k1, k2, a):
        member.start()
    threading.Timer(3, b.start).start()
    if CONTROL:
        wait_for_paths(a, b, 2)
    for asker in askers:
        asker.start()
    for asker in askers:
        asker.join()
    wait_for_paths(a, b, 2)
    must_send(a, b.receive())

    wrong = []
    for (at, first, last), answers in results.items():
        name = f"{getattr(first, 'name', first)} to {getattr(last, 'name', last)} at {at.name}"
        say(f"{name}: {tally(answers)}")
        wait_for_segments(at.replicas[0], first, last)
        if count := sum(it.whole and not it.segments for it in answers):
            wrong.append(f"{count} times for {name}")
    if wrong:
        fault(f"expected busy or partial until the segments came; 'none exists' was said {', '.join(wrong)}")
    held("no answer said that none exists")
