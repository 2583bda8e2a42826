"""A gateway keeps the Tessa address that it chose, or says that it cannot.

One digit of the port changes in its log's file `owner` while it is stopped. Control: nothing changes.
"""

from harness.gateways import start_network
from harness.process import Program
from harness.setting import CONTROL, WORK
from harness.timing import wait_for
from harness.verdict import judge


def test_damaged_owner_changes_no_address_unnoticed() -> None:
    start_network()
    words = "gateway", "--net", "bob", "--listen", "127.0.0.1:0"
    first = Program(*words)
    address = first.first_line()
    first.stop()
    owner, port = WORK / "bob/data/payments/1/owner", int(address.rpartition(":")[2].partition("/")[0])
    owner.write_text(owner.read_text().replace(f":{port}", f":{port if CONTROL else port ^ 1}"))
    second = Program(*words)
    wait_for(lambda: second.lines() or not second.is_running(), 30)
    is_noticed = "owner" in second.said() or "new Tessa address" in second.said()
    judge(second.lines()[:1] != [address] and not is_noticed, f"it had {address}, and now prints {second.lines()}")
