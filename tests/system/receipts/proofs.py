"""Fetching receipts, and checking them on a machine with no network."""

import json
from contextlib import closing
from http.client import HTTPConnection
from typing import Any

from harness.commands import tessa
from harness.gateways import Gateway
from harness.pages import log_header
from harness.setting import write


def receipt(gateway: Gateway, key: str, query: str = "timeout=20") -> tuple[int, str]:
    headers = log_header(("127.0.0.1", gateway.port))
    with closing(HTTPConnection("127.0.0.1", gateway.port, timeout=30)) as connection:
        connection.request("GET", f"/v1/receipts/{key}?{query}", headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def proof(text: str | bytes, options: str = "--trc carol/certs") -> Any:
    """What it proves, or else the exit code and the cause."""
    done = tessa(f"gateway verify {options} {write('receipt.json', text)}", check=False, offline=True)
    return json.loads(done.stdout) if done.returncode == 0 else {"exit": done.returncode, "cause": done.stdout}


def lacks(what: str, fetched: tuple[int, str], options: str = "--trc carol/certs", **fields: object) -> str:
    """A fault, unless it is a good receipt with these fields."""
    proven = proof(fetched[1], options) if fetched[0] == 200 else {"status": fetched}
    wanted = {"outcome": "acknowledged", **fields}
    return "" if wanted.items() <= proven.items() else f"{what}: {proven}"


def is_not_refused(what: str, fetched: tuple[int, str], status: int, words: str) -> str:
    return "" if fetched[0] == status and words in fetched[1] else f"{what}: {fetched}"
