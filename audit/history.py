"""Turns the raw histories of `tessa lab run` into entries. The lab's verdict is not read."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from audit.record import (
    Crossing,
    Delivery,
    Entry,
    Message,
    Revoked,
    Saved,
    Segment,
    Trust,
    Withdrawn,
)
from audit.schedule import Event

Line = dict[str, Any]
_CROSSING = re.compile(r'"crossing","from":([^]]*)[^h]*header":"([^"]*)')


def read(paths: list[Path], events: list[Event]) -> Iterator[Entry]:
    """`events` are the scenario's, in its order, and then any surge."""
    reader = _Reader(events)
    for path in paths:
        reader.paths.clear()
        with path.open() as lines:
            for line in map(json.loads, without_repeats(lines)):
                yield from reader.take(line, line["t"] / 1e9)
    yield from reader.finish()


def without_repeats(lines: Iterable[str]) -> Iterator[str]:
    """Most lines are crossings, and most of those repeat a header on the same link."""
    crossings: set[tuple[str, str]] = set()
    for text in lines:
        if crossing := _CROSSING.search(text):
            if (crossing[1], crossing[2]) in crossings:
                continue
            crossings.add((crossing[1], crossing[2]))
        yield text


def _ends(pairs: list[tuple[str, int]]) -> list[str]:
    return [f"{network}#{interface}" for network, interface in pairs]


def _shelf(shelf: str | dict[str, object]) -> str:
    return shelf if isinstance(shelf, str) else "".join(f"{k}:{v}" for k, v in shelf.items())


def _times_down(network: str, states: list[tuple[float, list[int]]]) -> Iterator[Revoked]:
    """The states are in their signer's order, which need not be that of the history's lines."""
    down: dict[int, float] = {}
    for at, interfaces in [*states, (math.inf, [])]:
        for interface in down.keys() - set(interfaces):
            yield Revoked(f"{network}#{interface}", down.pop(interface), at)
        for interface in interfaces:
            down.setdefault(interface, at)


class _Reader:
    def __init__(self, events: list[Event]) -> None:
        self.paths: dict[int, list[str]] = {}
        self._events = events
        self._time_0 = 0.0
        self._played: dict[int, float] = {}
        self._flows: list[tuple[str, str]] = []
        self._messages: dict[str, Message] = {}
        self._exits: dict[str, list[str]] = {}
        self._withdrawn: list[tuple[str, float]] = []
        self._link_states: dict[str, dict[int, tuple[float, list[int]]]] = defaultdict(dict)
        """By network and number: when it was first stored, and the interfaces that are down."""

    def take(self, line: Line, at: float) -> Iterator[Entry]:
        match line["type"]:
            case "setup":
                self._flows = []
            case "flow":
                self._flows.append((line["from"], line["to"]))
            case "path":
                self.paths[line["path"]] = _ends(line["exits"])
            case "send" | "transmit" | "ack" | "refuse" | "unknown":
                self._follow(line, at)
            case "deliver":
                name, asked = f"{line['flow']}/{line['seq']}", line.get("asked")
                yield Delivery(name, self._flows[line["flow"]][1], at, asked and asked / 1e9)
            case "corrupt":
                yield Delivery(f"damaged: {line}", "", at)
            case "crossing":
                yield Crossing(_ends([line["from"]])[0], at, line["header"], line["returning"])
            case "trc" | "chain":
                yield Trust(line["type"], line["der"])
            case "segment" if line["in_use"]:
                yield Segment(f"used by {line['node']} at {at}", line["bytes"], at)
            case "saved":
                exits = self._exits[line["segment"]] = _ends(line["exits"])
                shelf, expiry = _shelf(line["shelf"]), line["expiry"] / 1e9
                yield Saved(line["network"], shelf, exits, at, expiry, line["replicas"])
            case "withdrawn":
                self._withdrawn.append((line["segment"], at))
            case "link_state":
                states, state = self._link_states[line["network"]], (at, line["down"])
                states[line["number"]] = min(state, states.get(line["number"], state))
            case "start":
                self._time_0 = self._time_0 or at
            case "event":
                self._played[line["index"]] = min(at, self._played.get(line["index"], at))

    def finish(self) -> Iterator[Entry]:
        yield from self._messages.values()
        for segment, at in self._withdrawn:
            if segment in self._exits:
                yield Withdrawn(self._exits[segment], at)
        for network, states in self._link_states.items():
            yield from _times_down(network, [states[number] for number in sorted(states)])
        for index, at in self._played.items():
            event = self._events[index]
            yield event.as_fault(at, at, at + event.for_s)
        for surge in (event for event in self._events if event.do == "surge"):
            at = self._time_0 + surge.at_s
            yield surge.as_fault(at, at, at + surge.for_s)

    def _follow(self, line: Line, at: float) -> None:
        name = f"{line['flow']}/{line['seq']}"
        if name not in self._messages:
            sender, receiver = self._flows[line["flow"]]
            self._messages[name] = Message(name, sender, receiver, at, at, "silent", warm=True)
        message = self._messages[name]
        if line["type"] == "send":
            message.start, message.size = line["due"] / 1e9, line["size"]
        elif line["type"] == "transmit":
            message.paths.append(self.paths[line["path"]])
            message.sent_at.append(at)
        else:
            message.outcome, message.end = line["type"], at
