"""After a rolling restart of a core's replicas, the first (the speaker) and the third lose each other.

Both still reach the second and the router, so each has a majority. L6, B4: lookups must be answered within 5 s.
But the members have called the third. It hears the second, so it does not speak, and only the speaker gathers
reports or answers a sibling's question for them (control/src/links/gather.rs, `on_question` and `poll`). The
speaker in turn gets no member's report. All three say busy, and nobody hangs up. The control leaves out the cut.
"""

import time

from harness import (
    ANY_CORE,
    CONTROL,
    Network,
    fault,
    held,
    must_send,
    part,
    say,
    tally,
    wait_for_paths,
)

net = Network()
core = net.member("K", core=True)
a, b = net.member("A", replicas=1), net.member("B", replicas=1)
net.link(core, a), net.link(core, b)
net.start()
wait_for_paths(a, b)
address = b.receive()
first, second, third = core.replicas
for replica in (third, first, second):
    replica.stop()
    time.sleep(2)
    replica.start()
    time.sleep(2)
wait_for_paths(a, b)
must_send(a, address)

if not CONTROL:
    part([first], [third])
time.sleep(12)
found = [a.paths(b) for _ in range(2)]
outcomes = [a.send(address) for _ in range(2)]
say(f"A to B: {tally(found)}; {tally(outcomes)}")
say(f"the core's replicas: {tally(it.ask_patiently(ANY_CORE, b, seconds=2) for it in core.replicas)}")
if not all(it.paths for it in found) or set(outcomes) != {"acknowledged"}:
    fault(f"every replica has a majority and its router, yet from 12 s after the cut: {tally(outcomes)}")
held("A found and paid B")
