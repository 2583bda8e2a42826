"""A receiver that cannot tell which message its former ledger has booked neither rejects a repeat nor books it (LK-3)."""

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, WORK
from harness.verdict import judge, need
from names.ledgers import Door, Ledger


def test_repeat_is_no_conflict_once_the_ledger_is_dropped() -> None:
    """The second instance learnt the verdict by a void. Control: it keeps --ledger."""
    start_network()
    books = Ledger()
    one, two = (Gateway("bob", Door(books), ledger=True, state=WORK / it) for it in ("one", "two"))
    payer, spare = (Gateway("alice", state=WORK / it) for it in ("payer", "spare"))
    payer.pay(one, "k")
    spare.declare_lost(payer.log_id())
    need(
        spare.ask("DELETE", f"/v1/messages/k?to={one.address}&to={two.address}", {"Tessa-Log": payer.log_id()}).outcome
        == "acknowledged",
        "no verdict",
    )
    two.stop()
    application = Application()
    if not CONTROL:
        two.command = two.command[:-2]
        two.command[two.command.index("--deliver-to") + 1] = f"http://127.0.0.1:{application.port}/"
    two.start()
    reply, told = spare.post(two, "k"), spare.outcome("k")
    need(not application.has("k"), "it was booked again")
    judge(told != ("acknowledged" if CONTROL else "unknown"), f"a true repeat gets {reply}, and GET says {told}")
