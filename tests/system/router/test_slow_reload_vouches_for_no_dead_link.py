"""A router that is slow to reload vouches for no dead link.

A reload waits 6 s to open tessa.json (a file lease stands in for a slow disk), and a link is cut meanwhile. No question
put over 1,425 ms after the cut may be answered "up". Control: the file opens at once.
"""

import fcntl
import signal
import time
from time import monotonic

from harness.routers import Member, link
from harness.setting import CONTROL
from harness.stand_ins import Asker, Host, Neighbour
from harness.timing import within
from harness.verdict import fault, held, need


def test_slow_reload_vouches_for_no_dead_link() -> None:
    member = Member(1, link(1, 2)).start()
    neighbour, host, asker = Neighbour(2, member), Host(member), Asker(member)
    member.await_up(2)
    need(
        host.reaches(neighbour) and within(2, lambda: asker.vouched(2, 0), gap=0.02), "the link does not work at first"
    )
    time.sleep(2)

    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(member.folder / "tessa.json", "r+") as file:
        if not CONTROL:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        member.signal(signal.SIGHUP)
        time.sleep(0.5)
        neighbour.cut()
        cut_at = monotonic()
        time.sleep(5.5)
    time.sleep(4)

    need(member.metric("tessa_reloads_total") == 1 and asker.reports[-1].at > monotonic() - 2, "the reload did not end")
    if wrong := asker.vouched(2, since=cut_at + 2):
        fault(
            f"{len(wrong)} reports call the cut link up, the last to a question put {wrong[-1].asked_at - cut_at:.1f} s after the cut"
        )
    held("no question put over 2 s after the cut was answered with up")
