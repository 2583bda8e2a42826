"""Silent loss, by nftables."""

from collections.abc import Sequence
from itertools import count

from .commands import run


def nft(rules: str) -> None:
    run("nft", rules)


class Firewall:
    """That of the test's network namespace, or of the one that `prefix` runs a command in."""

    def __init__(self, prefix: Sequence[str] = ()) -> None:
        self.prefix, self.numbers = prefix, count(1)
        self.tables: set[int] = set()

    def drop(self, *matches: str) -> int:
        """Drops the arriving packets that any of these expressions match. Returns what `heal` takes."""
        return self._add("drop", matches)

    def reject(self, *matches: str) -> int:
        """The same for TCP, with a reset, as if nobody listened."""
        return self._add("reject with tcp reset", matches)

    def _add(self, action: str, matches: Sequence[str]) -> int:
        table, rules = next(self.numbers), "".join(f"{it} {action}\n" for it in matches)
        self._load(f"table inet drop{table} {{\nchain c {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n")
        self.tables.add(table)
        return table

    def heal(self, table: int | None = None) -> None:
        """Undoes one `drop`, or all."""
        tables = {table} if table else set(self.tables)
        self._load("".join(f"delete table inet drop{it}\n" for it in tables))
        self.tables -= tables

    def _load(self, rules: str) -> None:
        run(*self.prefix, "nft", "-f", "-", input=rules)


FIREWALL = Firewall()
drop, reject, heal = FIREWALL.drop, FIREWALL.reject, FIREWALL.heal


def drop_towards(*addresses: Sequence[object]) -> int:
    """Drops every datagram to these (IP, port) addresses."""
    return drop(*(f"ip daddr {ip} udp dport {port}" for ip, port in addresses))
