"""The other tests' programs have no capabilities, and are not root to themselves."""

from pathlib import Path

from harness.gateways import Gateway, start_network
from harness.verdict import judge


def test_product_runs_as_a_plain_user() -> None:
    start_network()
    process = Path(f"/proc/{Gateway('alice').process.pid}")
    rights = next(it for it in (process / "status").read_text().splitlines() if it.startswith("CapPrm"))
    user = (process / "uid_map").read_text().split()[0]
    judge(int(rights.split()[1], 16) or user == "0", f"it is user {user}, with {rights}")
