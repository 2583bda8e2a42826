"""KC-6. Two `recv --out` share a folder, and their clock is set back by 2 s between two files. Control: it is not."""

from pathlib import Path

from harness.clocks import Hook
from harness.commands import tessa
from harness.gateways import start_network
from harness.process import Program
from harness.setting import CONTROL, write
from harness.verdict import judge

BACK = "if (clock == CLOCK_REALTIME && *dial) time->tv_sec -= 2;"


def test_names_in_a_shared_folder_sort_by_arrival() -> None:
    start_network()
    hook = Hook("back", BACK)
    prefix = ["env", *(f"{it}={hook.env[it]}" for it in ("LD_PRELOAD", "DIAL"))]
    addresses = [Program("recv", "--net", "bob", "--out", "in", prefix=prefix).first_line() for _ in range(2)]
    for number, address in enumerate(addresses):
        tessa("send", address, write("file", str(number)), "--net", "alice")
        hook.set(not CONTROL)
    order = [it.read_text() for it in sorted(Path("in").glob("[0-9]*"))]
    judge(order != ["0", "1"], f"by name the files are {order}")
