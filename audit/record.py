"""What a run observed. Times are Unix seconds; a link end is `ISD-AS#INTERFACE`."""

import json
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import TypeVar, cast


@dataclass(slots=True)
class Fault:
    """Something broken on purpose, from `start` to `end`. It was in force by `certain`."""

    do: str
    start: float
    certain: float
    end: float
    ends: list[str] = field(default_factory=list)
    nodes: list[str] = field(default_factory=list)
    options: dict[str, float | str | bool] = field(default_factory=dict)


@dataclass(slots=True)
class Message:
    """A send and how it ended: `ack`, `refuse`, `unknown`, `killed` or `silent`."""

    name: str
    sender: str
    receiver: str
    start: float
    end: float
    outcome: str
    paths: list[list[str]] = field(default_factory=list)
    warm: bool = False
    """Whether the sender already had its paths and session."""
    remark: str = ""
    sent_at: list[float] = field(default_factory=list)
    """When it left on each of `paths`. Only the lab's hosts tell."""
    size: int = 0
    timeout_s: float = 5
    ask_after: float | None = None
    """With `unknown`: the time after which, the sender was told, it is never handed over."""


@dataclass(slots=True)
class Exit:
    """How one `tessa send` ended, and the outcomes that it had printed."""

    at: float
    code: int
    outcomes: list[str]


@dataclass(slots=True)
class Payment:
    """A POST to a gateway, and its reply. `status` is 0 if there was none."""

    key: str
    digest: str
    size: int
    sender: str
    instances: list[str]
    timeout_s: float
    conduct: str
    """What the application is to do with it: `book`, `reject`, `fail` or `dawdle`."""
    start: float
    end: float = 0
    status: int = 0
    outcome: str = "silent"
    """`refused` stands for a reply with no outcome."""
    reason: str = ""
    to: str = ""
    deadline: float | None = None
    paths: list[list[str]] = field(default_factory=list)
    networks: list[str] = field(default_factory=list)


@dataclass(slots=True)
class Asked:
    """What a gateway said of a payment later: to a `repeat`, a `void`, or the `last` question."""

    key: str
    how: str
    outcome: str
    """`refused` if the gateway had no record, or no room."""
    at: float


@dataclass(slots=True)
class Booking:
    """A whole POST from a gateway to its application, and the status that this answers with."""

    key: str
    digest: str
    sender: str
    instance: str
    at: float
    deadline: float
    content_type: str
    status: int


@dataclass(slots=True)
class Logged:
    """A line of `tessa gateway audit`, or its copy at a follower."""

    gateway: str
    id: str
    direction: str
    key: str
    digest: str | None
    size: int | None
    outcome: str
    networks: list[str]
    is_copy: bool = False
    is_for_good: bool = False
    """Its deadline is that of a DELETE, which voids every try."""


@dataclass(slots=True)
class Trial:
    """A message between a host and a peer, on an open session, around the end of its authority."""

    host: str
    peer: str
    outward: bool
    ended: float
    start: float
    end: float
    passed: bool
    cause: str = "revoked"
    """Or its grant has `expired`, or a rollover has `replaced` its member's key."""


@dataclass(slots=True)
class Delivery:
    """A message in the receiving application's hands. A file is named by its digest."""

    name: str
    receiver: str
    at: float
    handed: float | None = None
    """When the application took it, if that was earlier: it may be stopped just afterwards."""


@dataclass(slots=True)
class Lookup:
    """One try at one replica: `answered`, `partial`, `busy`, `silent` or another status."""

    replica: str
    shelf: str
    """`up`, `core:ISD` or `down:ISD-AS`."""
    first_try: float
    start: float
    end: float
    outcome: str
    segments: list[str] = field(default_factory=list)
    retry_s: float | None = None


@dataclass(slots=True)
class Segment:
    """The bytes, in hex, of a segment that lookups name or that an endpoint used."""

    name: str
    data: str
    used_at: float | None = None


@dataclass(slots=True)
class Trust:
    """A `trc` or a `chain`, as DER in hex."""

    kind: str
    der: str


@dataclass(slots=True)
class Saved:
    """A network said that it had saved the segment that leaves by these link ends."""

    network: str
    shelf: str
    exits: list[str]
    at: float
    expiry: float
    replicas: list[int]


@dataclass(slots=True)
class Revoked:
    """A link end was declared down."""

    link_end: str
    start: float
    end: float


@dataclass(slots=True)
class Withdrawn:
    """A replica has stored a segment's withdrawal."""

    exits: list[str]
    at: float


@dataclass(slots=True)
class OfferedPath:
    """A path that `tessa paths` printed."""

    networks: list[str]
    exits: list[str]
    raw: str
    expiry: float


@dataclass(slots=True)
class Listing:
    """One run of `tessa paths`, under the source's policy."""

    source: str
    destination: str
    start: float
    end: float
    paths: list[OfferedPath]
    remark: str = ""
    via: str | None = None
    """A network that the policy's `sequence` also demands."""


@dataclass(slots=True)
class Crossing:
    """A packet's header, in hex, as it left a link end."""

    exit: str
    at: float
    header: str
    returning: bool


@dataclass(slots=True)
class Transfer:
    """A TCP connection through the tunnel to an echo server."""

    source: str
    destination: str
    start: float
    end: float
    sent: int
    echoed: int
    intact: bool
    error: str = ""


@dataclass(slots=True)
class Severed:
    """A stream through a tunnel that was cut short at `start`, and what its reader saw by `end`."""

    source: str
    destination: str
    how: str
    """`SIGKILL` or `SIGTERM` of a tunnel, or `abort` by the writer."""
    subject: str
    start: float
    end: float
    ending: str
    """`reset`, `end of file`, `other bytes` or `nothing`."""


@dataclass(slots=True)
class Checkup:
    """A question put once all faults were over, and what was wrong with the answer."""

    subject: str
    at: float
    flaw: str


@dataclass(slots=True)
class Health:
    """A node's `/health` page: its HTTP status, or 0 if it gave none, and its text."""

    node: str
    start: float
    end: float
    status: int
    text: str


@dataclass(slots=True)
class Stall:
    """The machine kept a node waiting for a core, or a canary for the disk."""

    start: float
    end: float


@dataclass(slots=True)
class Sample:
    """A process's resident memory; None if it was not running."""

    node: str
    pid: int
    at: float
    kib: int | None
    private_kib: int = 0
    """Without the pages of files, such as the program's code."""


@dataclass(slots=True)
class Trouble:
    """A panic, a client that died, or a part of the check that could not do its job."""

    at: float
    text: str


Entry = (
    Fault
    | Message
    | Exit
    | Payment
    | Asked
    | Booking
    | Logged
    | Trial
    | Severed
    | Delivery
    | Lookup
    | Segment
    | Trust
    | Saved
    | Revoked
    | Withdrawn
    | Listing
    | Crossing
    | Transfer
    | Checkup
    | Health
    | Stall
    | Sample
    | Trouble
)
_KINDS = {kind.__name__: kind for kind in Entry.__args__}
E = TypeVar("E", bound=Entry)


class Record:
    """All entries of a run, by kind."""

    def __init__(self, entries: Iterable[Entry]) -> None:
        self._entries: dict[type, list[Entry]] = defaultdict(list)
        for entry in entries:
            self._entries[type(entry)].append(entry)

    def all(self, kind: type[E]) -> list[E]:
        return cast(list[E], self._entries[kind])


class Recorder:
    """Appends entries to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def add(self, entry: Entry) -> None:
        line = json.dumps([type(entry).__name__, asdict(entry)])
        with self._lock:
            self._file.write(line + "\n")


def read(path: Path) -> Iterator[Entry]:
    """The entries that a `Recorder` wrote."""
    with path.open() as lines:
        for line in lines:
            kind, fields = json.loads(line)
            if kind == "Listing":
                fields["paths"] = [OfferedPath(**path) for path in fields["paths"]]
            yield _KINDS[kind](**fields)
